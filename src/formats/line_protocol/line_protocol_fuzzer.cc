#include "formats/line_protocol/line_protocol_decoder.h"
#include "formats/test_plant.h"

namespace twinwarp {
namespace {

// Each value can be sent on as JSON.
void check_input(std::string_view text) {
  const TagMap tag_map = create_tag_map("m.c,a\nspare*,");
  SeriesBindings bindings;
  const SeriesResolver resolver(get_test_plant(), tag_map, bindings, {});
  const DecodedLines lines = decode_line_protocol(text, resolver, {}).value();
  for (const ReadingBatch::Entry& entry : lines.batch.entries) {
    check_round_trip(entry.reading);
  }
}

}  // namespace
}  // namespace twinwarp

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  twinwarp::check_input({data, size});
  return 0;
}
