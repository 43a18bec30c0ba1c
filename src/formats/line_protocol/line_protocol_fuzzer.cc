#include "formats/line_protocol/line_protocol_decoder.h"
#include "formats/test_plant.h"

namespace twinwarp {
namespace {

// The seed file `typical` has them too.
constexpr std::string_view kTypicalLines =
    R"(weld b=1.5,current=2i,fault=f 1000000
weld,host=x b=2 1000000
opcua,id=ns\=3\ s,sensor=a Quality="Good",value=1.5 2000000
seal body="A 1",body_quality=192i
)";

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

// Knowing the lines of `text`, and typical ones, changes no result.
void check_known_lines(std::string_view text) {
  const TagMap tag_map = create_tag_map("m.c,a\nspare*,");
  SeriesBindings bindings;
  const SeriesResolver resolver(get_test_plant(), tag_map, bindings, {});
  const LineProtocolOptions options = {.known_lines =
                                           std::make_shared<KnownLines>()};
  for (const std::string_view lines : {kTypicalLines, text}) {
    options.known_lines->add_lines(
        decode_line_protocol(lines, resolver, options)->new_lines);
  }
  const ReadingBatch expected = decode_line_protocol(text, resolver, {})->batch;
  const ReadingBatch actual =
      decode_line_protocol(text, resolver, options)->batch;
  TWINWARP_CHECK(format_batch(actual) == format_batch(expected));
  TWINWARP_CHECK(actual.ignored.get_counts_by_rule() ==
                 expected.ignored.get_counts_by_rule());
}

}  // namespace
}  // namespace twinwarp

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  twinwarp::check_input({data, size});
  twinwarp::check_known_lines({data, size});
  return 0;
}
