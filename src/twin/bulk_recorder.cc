#include "twin/bulk_recorder.h"

#include <algorithm>
#include <utility>

#include "base/compression.h"
#include "history/codec.h"

namespace twinwarp {
namespace {

// A query decodes a span from its start, at about 100 ns for an entry or a
// reading.
constexpr std::size_t kMaxSpanEntryCount = 32768;
// The streams and the template table of an unfinished block.
constexpr std::size_t kBytesPerPackedEntry = 16;
// Packing this much takes about 0.5 ms.
constexpr std::size_t kMaxJournalBytes = 192 << 10;
// Pings and readings wait behind the batches that are not durable yet.
constexpr std::size_t kSpanBatchBytes = 256 << 10;
constexpr std::uint64_t kMaxUndurableBatchCount = 3;

}  // namespace

BulkRecorder::BulkRecorder(const NodeContext& context,
                           const std::vector<LpIndex>& lps,
                           ProblemRecorder& problems, Snapshot start)
    : context_(context), problems_(problems), journals_(lps.size()) {
  const auto find_lp_position = [&](ObjectIndex object) -> std::uint32_t {
    return std::ranges::lower_bound(lps, context.model.object_lps[object]) -
           lps.begin();
  };
  std::vector<Snapshot> parts(lps.size(), Snapshot{.time = start.time});
  for (ObjectState& state : start.objects) {
    const std::uint32_t lp_position = find_lp_position(state.object);
    std::vector<ObjectState>& objects = parts.at(lp_position).objects;
    locations_.push_back(
        {lp_position, static_cast<std::uint32_t>(objects.size())});
    objects.push_back(std::move(state));
  }
  for (const Event& event : start.pending_events) {
    parts.at(find_lp_position(event.receiver)).pending_events.push_back(event);
  }
  lps_.reserve(lps.size());
  for (Snapshot& part : parts) {
    lps_.push_back(
        {lps[lps_.size()], HistoryPacker(std::move(part)), start.time});
  }
}

void BulkRecorder::add_step(Time begin_time, Time end_time) {
  steps_.push_back({begin_time, end_time, lps_.size()});
  for (Lp& lp : lps_) lp.step_end_time = std::min(lp.step_end_time, end_time);
}

void BulkRecorder::split_step(Time time) {
  TWINWARP_CHECK(!steps_.empty() && steps_.back().begin_time < time &&
                 time < steps_.back().end_time);
  add_step(time, std::exchange(steps_.back().end_time, time));
  for (Lp& lp : lps_) lp.step_end_time = std::min(lp.step_end_time, time);
}

void BulkRecorder::add_state(const Transmission& event, std::uint32_t index,
                             std::size_t size,
                             std::span<const ChangedWord> words) {
  const auto [lp_position, position] = locations_[index];
  journals_[lp_position].add_state(event, position, size, words);
}

void BulkRecorder::remove_state(const TransmissionId& id, std::uint32_t index) {
  journals_[locations_[index].lp_position].remove_entry(id, false);
}

void BulkRecorder::add_event(const Transmission& event, std::uint32_t index) {
  const auto [lp_position, position] = locations_[index];
  journals_[lp_position].add_event(event, position);
}

void BulkRecorder::remove_event(const TransmissionId& id, std::uint32_t index) {
  journals_[locations_[index].lp_position].remove_entry(id, true);
}

bool BulkRecorder::pack_next_lp(Time final_time) {
  for (std::size_t count = 0; count < lps_.size(); ++count) {
    if (++next_position_ >= lps_.size()) next_position_ = 0;
    Lp& lp = lps_[next_position_];
    HistoryJournal& journal = journals_[next_position_];
    const std::size_t bytes = journal.estimate_final_bytes(final_time);
    const bool is_due = final_time >= lp.step_end_time ||
                        lp.reading_count > kMaxSpanEntryCount ||
                        bytes > kMaxJournalBytes ||
                        bytes * lps_.size() > context_.memory_budget_bytes / 32;
    if (!is_due || final_time == lp.time) continue;
    TWINWARP_CHECK(lp.time < final_time && lp.step_end_time != kMaxTime);
    const Time end_time = std::min(final_time, lp.step_end_time);
    if (const Time boundary = find_last_boundary(lp, end_time);
        boundary > lp.time &&
        (boundary == find_last_boundary(lp, lp.step_end_time) ||
         is_span_full(lp))) {
      journal.pack_through(boundary, lp.packer);
      finish_span(lp, boundary);
    }
    journal.pack_through(end_time, lp.packer);
    lp.time = end_time;
    if (lp.time == lp.step_end_time) finish_step(lp);
    return true;
  }
  return false;
}

Time BulkRecorder::find_last_boundary(const Lp& lp, Time time) const {
  const SegmentLayout layout = context_.get_layout();
  return layout.get_begin_time(layout.find_segment(lp.index, time + 1));
}

std::deque<BulkRecorder::Step>::iterator BulkRecorder::find_step(Time time) {
  return std::ranges::lower_bound(steps_, time, {}, &Step::end_time);
}

bool BulkRecorder::is_span_full(const Lp& lp) {
  return lp.packer.get_entry_count() + lp.reading_count >= kMaxSpanEntryCount;
}

void BulkRecorder::finish_span(Lp& lp, Time end_time) {
  lp.reading_count = 0;
  lp.span.set_lp(lp.index);
  const Time step_time = find_step(end_time)->begin_time;
  lp.span.set_begin_time(std::max(lp.packer.get_begin_time(), step_time));
  lp.span.set_repeats_remainder(lp.packer.get_begin_time() < step_time);
  lp.span.set_end_time(end_time);
  lp.span.set_history(lp.packer.encode_block());
  lp.span.set_end_snapshot(compress_bytes(
      pack_snapshot(lp.packer.start_block(end_time)).SerializeAsString()));
  if (end_time < find_last_boundary(lp, lp.step_end_time)) enqueue_span(lp);
}

void BulkRecorder::finish_step(Lp& lp) {
  TWINWARP_CHECK(!lp.span.history().empty());
  lp.span.set_remainder(lp.packer.encode_block());
  enqueue_span(lp);
  // No earlier time of the step is ever the commit point.
  for (const packed::Object& object : lp.packer.get_objects()) {
    problems_.record_state(lp.time, object.index, object.get_state());
  }
  auto step = find_step(lp.time);
  --step->unfinished_lp_count;
  lp.step_end_time = ++step == steps_.end() ? kMaxTime : step->end_time;
}

void BulkRecorder::enqueue_span(Lp& lp) {
  unwritten_bytes_ += lp.span.ByteSizeLong();
  find_step(lp.time)->unwritten_spans.push_back(std::exchange(lp.span, {}));
}

void BulkRecorder::write_spans(LogWriter& writer) {
  while (!steps_.empty() &&
         writer.get_batch_count() <
             writer.get_durable_batch_count() + kMaxUndurableBatchCount) {
    auto& [begin_time, end_time, unfinished_lp_count, spans] = steps_.front();
    if (unfinished_lp_count > 0 &&
        (spans.empty() || unwritten_bytes_ < kSpanBatchBytes)) {
      break;
    }
    std::size_t bytes = 0;
    for (; !spans.empty() && bytes < kSpanBatchBytes; spans.pop_front()) {
      bytes += spans.front().ByteSizeLong();
      writer.record_span(std::move(spans.front()));
    }
    unwritten_bytes_ -= bytes;
    const bool is_last = unfinished_lp_count == 0 && spans.empty();
    // No report waits for it: get_unwritten_time delays the commit instead.
    writer.write_batch(kMaxTime, is_last ? end_time : begin_time);
    if (!is_last) continue;
    written_steps_.emplace_back(end_time, writer.get_batch_count());
    steps_.pop_front();
  }
  while (!written_steps_.empty() &&
         written_steps_.front().second <= writer.get_durable_batch_count()) {
    written_steps_.pop_front();
  }
}

std::optional<Time> BulkRecorder::get_unwritten_time() const {
  if (!written_steps_.empty()) return written_steps_.front().first;
  if (!steps_.empty()) return steps_.front().end_time;
  return std::nullopt;
}

std::size_t BulkRecorder::get_buffered_bytes() const {
  std::size_t bytes =
      unwritten_bytes_ - std::min(unwritten_bytes_, kSpanBatchBytes);
  for (const HistoryJournal& journal : journals_) {
    bytes += journal.get_size_bytes();
  }
  return bytes;
}

std::size_t BulkRecorder::get_memory_bytes() const {
  std::size_t bytes = unwritten_bytes_;
  for (const HistoryJournal& journal : journals_) {
    bytes += journal.get_capacity_bytes();
  }
  for (const Lp& lp : lps_) {
    bytes += lp.packer.get_entry_count() * kBytesPerPackedEntry;
  }
  return bytes;
}

}  // namespace twinwarp
