#include "kernel/recording.h"

#include <utility>

#include "base/compression.h"
#include "base/cooperative_yield.h"
#include "base/record_codec.h"

namespace twinwarp {

std::string TileRecord::compress_inputs(std::span<const Event> inputs) {
  count_work_steps(inputs.size());
  // Differences of times compress better.
  std::vector<Event> deltas(inputs.begin(), inputs.end());
  for (Time previous_time = 0; Event & event : deltas) {
    const Time time = event.time;
    event.time = time - std::exchange(previous_time, time);
    event.send_time = time - event.send_time;
  }
  return compress_bytes(get_array_bytes(deltas), kFastCompressionLevel);
}

std::string TileRecord::encode_tile(const Totals& totals,
                                    std::span<const Sender> senders,
                                    const Checkpoint& checkpoint,
                                    std::string_view inputs) {
  std::string checkpoint_bytes;
  append_sized_bytes(checkpoint_bytes,
                     get_array_bytes(checkpoint.local_events));
  for (const std::string_view state : checkpoint.states) {
    append_sized_bytes(checkpoint_bytes, state);
  }
  count_work_steps(checkpoint_bytes.size() / 64);
  std::string encoded = encode_record(totals);
  append_sized_bytes(encoded, get_array_bytes(senders));
  append_sized_bytes(encoded,
                     compress_bytes(checkpoint_bytes, kFastCompressionLevel));
  return encoded.append(inputs);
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

std::vector<Event> TileRecord::decompress_inputs(
    bool needs_only_pending) const {
  std::vector<Event> inputs;
  if (inputs_.empty()) return inputs;
  std::vector<std::string_view> frames = split_frames(inputs_).value();
  if (needs_only_pending) frames = {frames.back()};
  std::vector<std::string> batches;
  std::size_t size = 0;
  for (const std::string_view frame : frames) {
    size += batches.emplace_back(decompress_bytes(frame).value()).size();
  }
  inputs.reserve(size / sizeof(Event));
  for (std::string_view batch : batches) {
    for (Time time = 0; !batch.empty();) {
      Event& event = inputs.emplace_back(consume_record<Event>(batch));
      time += event.time;
      event.time = time;
      event.send_time = time - event.send_time;
    }
  }
  return inputs;
}

}  // namespace twinwarp
