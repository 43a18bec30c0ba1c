#include "kernel/history_recorder.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace twinwarp {

void HistoryRecorder::add_transmission(const Transmission& transmission,
                                       std::uint32_t index) {
  if (transmission.time == transmission.send_time) return;
  if (transmission.send_time <= observed_time_) {
    return observer_->add_event(transmission, index);
  }
  events_.try_emplace({transmission.send_time, transmission.get_id()},
                      ReceivedEvent{transmission, index});
  revise_history(transmission.send_time, index);
}

void HistoryRecorder::cancel_transmission(const AntiMessage& anti_message,
                                          std::uint32_t index) {
  if (anti_message.time == anti_message.send_time) return;
  if (anti_message.send_time <= observed_time_) {
    return observer_->remove_event(anti_message.get_id(), index);
  }
  if (events_.erase({anti_message.send_time, anti_message.get_id()}) > 0) {
    revise_history(anti_message.send_time, index);
  }
}

void HistoryRecorder::report_state(ExecutionRecord& record, std::uint32_t index,
                                   std::string_view state) {
  constexpr std::size_t kWordSize = sizeof(std::uint64_t);
  // The header of an UndoEntry makes up for a word that it only overlaps.
  if (changed_words_.size() < record.change_size / kWordSize) {
    changed_words_.resize(record.change_size / kWordSize);
  }
  ChangedWord* end = changed_words_.data();
  const char* next = record.get_changes();
  for (const char* const limit = next + record.change_size; next < limit;) {
    const UndoEntry entry = *reinterpret_cast<const UndoEntry*>(next);
    const char* saved = next + sizeof(entry);
    const bool is_resize = entry.offset == UndoEntry::kResizeOffset;
    next += UndoEntry::get_entry_size(is_resize ? 0 : entry.size);
    if (is_resize) continue;
    const std::size_t end_offset = entry.offset + entry.size;
    std::uint32_t offset = entry.offset / kWordSize;
    if ((entry.offset | entry.size) % kWordSize == 0 &&
        end_offset <= state.size()) {
      for (; saved < next; ++offset, saved += kWordSize) {
        std::uint64_t value = 0;
        std::memcpy(&value, &state[offset * kWordSize], kWordSize);
        *end = {offset, value};
        end += std::memcmp(&value, saved, kWordSize) != 0 ? 1 : 0;
      }
      continue;
    }
    for (; offset * kWordSize < end_offset; ++offset) {
      std::uint64_t value = 0;
      state.copy(reinterpret_cast<char*>(&value), kWordSize,
                 std::min(offset * kWordSize, state.size()));
      *end++ = {offset, value};
    }
  }
  observer_->add_state(record.event, index, state.size(),
                       {changed_words_.data(), end});
}

void HistoryRecorder::undo_state_change(const Transmission& event,
                                        std::uint32_t index) {
  if (event.time > observed_time_) return revise_history(event.time, index);
  observer_->remove_state(event.get_id(), index);
}

void HistoryRecorder::observe_through(Time time, ExecutionObserver& observer) {
  TWINWARP_CHECK(time > exported_time_ && revisions_.empty());
  observer_ = &observer;
  observed_time_ = exported_time_ = time;
  state_changes_ = {};
  for (const auto& [key, received] : std::exchange(events_, {})) {
    add_transmission({received.event, key.second.second}, received.index);
  }
}

void HistoryRecorder::revise_history(Time time, std::uint32_t index) {
  if (time > exported_time_) return;
  Time& revision = revisions_.try_emplace(index, time).first->second;
  revision = std::min(revision, time);
  revision_time_ = std::min(revision_time_, time);
}

void HistoryRecorder::export_through(Time time,
                                     std::span<ObjectTimeline> objects,
                                     CommitSink* sink) {
  const std::vector<std::uint32_t> indexes = take_changed_indexes(time);
  if (sink != nullptr) record_history(time, indexes, {}, objects, *sink);
  finish_export(time);
}

void HistoryRecorder::export_tentatively(Time time,
                                         std::span<ObjectTimeline> objects,
                                         TentativeSink& sink) {
  const std::vector<std::uint32_t> changed_indexes = take_changed_indexes(time);
  std::vector<TimedIndex> deferred;
  if (changed_indexes.size() > max_object_count_) {
    for (const std::uint32_t index : changed_indexes)
      deferred.emplace_back(get_valid_time(index) + 1, index);
    const auto first = deferred.begin() + std::ptrdiff_t(max_object_count_);
    std::ranges::nth_element(deferred, first);
    deferred.erase(deferred.begin(), first);
    std::ranges::sort(deferred, {}, &TimedIndex::second);
  }
  std::vector<std::uint32_t> deferred_indexes;
  for (const auto& [first_time, index] : deferred) {
    deferred_indexes.push_back(index);
    revisions_.erase(index);
  }
  std::vector<std::uint32_t> indexes;
  std::ranges::set_difference(changed_indexes, deferred_indexes,
                              std::back_inserter(indexes));
  for (const auto& [index, first_time] : revisions_)
    sink.revoke_history(first_time, objects[index].object);
  record_history(time, indexes, deferred_indexes, objects, sink);
  finish_export(time);
  for (const auto& [first_time, index] : deferred)
    revise_history(first_time, index);
}

std::vector<std::uint32_t> HistoryRecorder::take_changed_indexes(Time time) {
  TWINWARP_CHECK(time >= exported_time_);
  std::vector<std::uint32_t> indexes;
  for (; !state_changes_.empty() && state_changes_.top().first <= time;
       state_changes_.pop()) {
    indexes.push_back(state_changes_.top().second);
  }
  for (const auto& revision : revisions_) indexes.push_back(revision.first);
  std::sort(indexes.begin(), indexes.end());
  indexes.erase(std::unique(indexes.begin(), indexes.end()), indexes.end());
  return indexes;
}

void HistoryRecorder::record_history(
    Time time, std::span<const std::uint32_t> indexes,
    std::span<const std::uint32_t> deferred_indexes,
    std::span<ObjectTimeline> objects, CommitSink& sink) {
  for (auto entry = events_.lower_bound({get_unexported_time(), {}});
       entry != events_.end() && entry->first.first <= time; ++entry) {
    const auto& [event, index] = entry->second;
    if (event.send_time > get_valid_time(index) &&
        !std::ranges::binary_search(deferred_indexes, index)) {
      sink.record_event(event);
    }
  }
  for (const std::uint32_t index : indexes)
    record_states(get_valid_time(index), time, objects[index], sink);
}

void HistoryRecorder::finish_export(Time time) {
  revisions_.clear();
  revision_time_ = kMaxTime;
  exported_time_ = time;
}

void HistoryRecorder::release_through(Time time) {
  TWINWARP_CHECK(time <= exported_time_ &&
                 (revisions_.empty() || time < revision_time_));
  auto end = events_.begin();
  while (end != events_.end() && end->first.first <= time) ++end;
  events_.erase(events_.begin(), end);
}

Time HistoryRecorder::get_valid_time(std::uint32_t index) const {
  const auto revision = revisions_.find(index);
  return revision == revisions_.end() ? exported_time_ : revision->second - 1;
}

void HistoryRecorder::record_states(Time from, Time to, ObjectTimeline& object,
                                    CommitSink& sink) {
  object.rewind_state([&](const RecordLink& link) { return link.time > from; },
                      undone_);
  while (!undone_.empty() && undone_.back()->event.time <= to) {
    const Time time = undone_.back()->event.time;
    bool is_modified = false;
    for (; !undone_.empty() && undone_.back()->event.time == time;
         undone_.pop_back()) {
      is_modified |= undone_.back()->change_size > 0;
      redo_changes(*undone_.back(), object.state);
    }
    if (is_modified) {
      sink.record_state(time, object.object, object.state.get_bytes());
    }
  }
  object.restore_state(undone_);
}

}  // namespace twinwarp
