#include "kernel/recording.h"

#include <utility>

#include "base/compression.h"
#include "base/cooperative_yield.h"
#include "base/record_codec.h"

namespace twinwarp {

std::string TileRecord::encode_tile(const Totals& totals,
                                    std::span<const Sender> senders,
                                    const Checkpoint& checkpoint,
                                    std::span<const Event> inputs) {
  std::string checkpoint_bytes;
  append_sized_bytes(checkpoint_bytes,
                     get_array_bytes(checkpoint.local_events));
  for (const std::string_view state : checkpoint.states) {
    append_sized_bytes(checkpoint_bytes, state);
  }
  count_work_steps((checkpoint_bytes.size() + inputs.size_bytes()) / 64);
  std::string encoded = encode_record(totals);
  append_sized_bytes(encoded, get_array_bytes(senders));
  append_sized_bytes(encoded,
                     compress_bytes(checkpoint_bytes, kFastCompressionLevel));
  // Differences of times compress better.
  std::vector<Event> deltas(inputs.begin(), inputs.end());
  for (Time previous_time = 0; Event & event : deltas) {
    event.send_time = event.time - event.send_time;
    event.time -= std::exchange(previous_time, event.time);
  }
  return encoded +
         compress_bytes(get_array_bytes(deltas), kFastCompressionLevel);
}

TileRecord::TileRecord(std::string_view encoded)
    : totals_(consume_record<Totals>(encoded)),
      senders_(consume_sized_bytes(encoded)),
      checkpoint_(consume_sized_bytes(encoded)),
      inputs_(encoded) {}

std::vector<TileRecord::Sender> TileRecord::list_senders() const {
  return decode_array<Sender>(senders_);
}

TileRecord::Checkpoint TileRecord::decompress_checkpoint(
    std::string& buffer) const {
  buffer = decompress_bytes(checkpoint_).value();
  std::string_view bytes = buffer;
  Checkpoint checkpoint = {.local_events =
                               decode_array<Event>(consume_sized_bytes(bytes))};
  while (!bytes.empty()) {
    checkpoint.states.push_back(consume_sized_bytes(bytes));
  }
  return checkpoint;
}

std::vector<Event> TileRecord::decompress_inputs() const {
  auto inputs = decode_array<Event>(decompress_bytes(inputs_).value());
  for (Time previous_time = 0; Event & event : inputs) {
    previous_time = event.time += previous_time;
    event.send_time = event.time - event.send_time;
  }
  return inputs;
}

}  // namespace twinwarp
