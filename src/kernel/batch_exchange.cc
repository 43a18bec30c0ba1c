#include "kernel/batch_exchange.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/check.h"

namespace twinwarp {
namespace {

// A batch is Transmission[], AntiMessage[] and BatchTrailer, in memory layout.
struct BatchTrailer {
  std::uint64_t wave;
  Time minimum_send_time;
  std::uint64_t anti_message_bytes;
};
static_assert(std::endian::native == std::endian::little &&
              sizeof(Transmission) == 72 && sizeof(AntiMessage) == 32);

constexpr std::size_t kMaxRetainedOutboxBytes = 64 << 10;

void clear_buffer(std::string& bytes) {
  bytes.clear();
  if (bytes.capacity() > kMaxRetainedOutboxBytes) bytes.shrink_to_fit();
}

}  // namespace

Time get_earliest_send_time(std::string_view batch) {
  return remove_trailer<BatchTrailer>(batch).value().minimum_send_time;
}

void BatchExchange::flush_batches(
    absl::FunctionRef<void(WorkerIndex, std::string_view)> send) {
  if (std::exchange(unsent_bytes_, 0) == 0) return;
  for (Outbox& outbox : outboxes_) {
    if (outbox.transmissions.empty() && outbox.anti_messages.empty()) continue;
    const Time send_time = std::exchange(outbox.minimum_send_time, kMaxTime);
    const BatchTrailer trailer{wave_, send_time, outbox.anti_messages.size()};
    std::string& batch = outbox.transmissions;
    batch += outbox.anti_messages;
    append_record(batch, trailer);
    minimum_send_time_ = std::min(minimum_send_time_, send_time);
    uncounted_batches_.push_back({wave_, send_time, outbox.worker, 1});
    outbox.has_sent_batch = true;
    send(outbox.worker, batch);
    clear_buffer(outbox.transmissions);
    clear_buffer(outbox.anti_messages);
  }
}

BatchContents BatchExchange::decode_batch(WorkerIndex sender,
                                          std::string_view batch) {
  const BatchTrailer trailer = remove_trailer<BatchTrailer>(batch).value();
  TWINWARP_CHECK(trailer.anti_message_bytes <= batch.size());
  const std::size_t transmission_bytes =
      batch.size() - trailer.anti_message_bytes;
  TWINWARP_CHECK(transmission_bytes % sizeof(Transmission) == 0 &&
                 trailer.anti_message_bytes % sizeof(AntiMessage) == 0);
  uncounted_batches_.push_back(
      {trailer.wave, trailer.minimum_send_time, sender, -1});
  return {batch.substr(0, transmission_bytes),
          batch.substr(transmission_bytes)};
}

bool BatchExchange::forget_workers(WorkerPredicate is_forgotten) {
  bool has_receiver = false;
  for (Outbox& outbox : outboxes_) {
    if (!is_forgotten(outbox.worker)) continue;
    const std::size_t size =
        outbox.transmissions.size() + outbox.anti_messages.size();
    unsent_bytes_ -= size;
    has_receiver |= size > 0 || outbox.has_sent_batch;
    outbox = {outbox.worker};
  }
  std::erase_if(uncounted_batches_, [&](const UncountedBatch& batch) {
    return is_forgotten(batch.peer);
  });
  for (auto& [peer, balance] : peer_balances_) {
    if (is_forgotten(peer)) balance_ -= std::exchange(balance, 0);
  }
  return has_receiver;
}

GvtReport BatchExchange::report_gvt(std::uint64_t wave, Time pending_time,
                                    Time limit) {
  TWINWARP_CHECK(wave == wave_ + 1 && unsent_bytes_ == 0);
  std::erase_if(uncounted_batches_, [&](const UncountedBatch& batch) {
    if (batch.wave >= wave_ || batch.minimum_send_time >= limit) return false;
    balance_ += batch.balance;
    peer_balances_[batch.peer] += batch.balance;
    return true;
  });
  wave_ = wave;
  return {
      .minimum_time = std::min(
          {limit, pending_time, std::exchange(minimum_send_time_, kMaxTime)}),
      .in_flight_count = balance_};
}

}  // namespace twinwarp
