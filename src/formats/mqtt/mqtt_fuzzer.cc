#include "formats/mqtt/mqtt_decoder.h"
#include "formats/test_plant.h"

namespace twinwarp {
namespace {

// Decodes the input as JSON, as each type of Sparkplug message, and as a will.
void check_input(const std::string& payload) {
  MqttFormatOptions options;
  options.uses_arrival_time = true;
  MqttDecoder decoder(get_test_plant(), options);
  std::vector<MqttDecoder::Result> results = {
      decoder.decode_message({"plant/a", payload}, {1, 1})};
  for (const std::string topic : {"NDATA/n", "NBIRTH/n", "DBIRTH/n/d",
                                  "DDATA/n/d", "DDEATH/n/d", "NDEATH/n"}) {
    results.push_back(
        decoder.decode_message({"spBv1.0/g/" + topic, payload}, {1, 1}));
  }
  results.push_back(decoder.decode_will({"plant/state", payload}, {1, 2}));
  for (const MqttDecoder::Result& result : results) {
    for (const ReadingBatch::Entry& entry : result.batch.entries) {
      check_round_trip(entry.reading);
    }
  }
}

}  // namespace
}  // namespace twinwarp

extern "C" int LLVMFuzzerTestOneInput(const char* data, std::size_t size) {
  twinwarp::check_input({data, size});
  return 0;
}
