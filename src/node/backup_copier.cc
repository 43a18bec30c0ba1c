#include "node/backup_copier.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <future>
#include <utility>

#include "absl/strings/match.h"
#include "base/record_codec.h"
#include "node/cluster_operations.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

// Limits what a backup takes from the live twin.
constexpr int kConnectionCount = 4;
// Keeps the duration of a run independent of the backup's size.
constexpr std::uintmax_t kMaxVerifiedBytes = std::uintmax_t{1} << 30;
constexpr int kMaxStepFactor = 256;
constexpr std::chrono::seconds kTargetStepDuration{1};
constexpr std::uint32_t kFirstFormatWithSpans = 4;
// The least number of segments of each LP between two updates of the manifest.
constexpr int kSegmentsPerStep = 20;

absl::Status fetch_cluster_entry(RetryingClient& client, bool allows_span,
                                 LpIndex lp, pb::BackupFile::Entry& entry) {
  TWINWARP_ASSIGN_OR_RETURN(
      std::string body, client.fetch_body(fmt::format(
                            "/v1/segment?lp={}&at={}{}", lp, entry.end_time(),
                            allows_span ? "&span=1" : "")));
  if (std::string_view span = body; span.starts_with(kSpanResponsePrefix)) {
    span.remove_prefix(kSpanResponsePrefix.size());
    entry.set_later_segment_count(consume_record<SegmentIndex>(span));
    body.erase(0, body.size() - span.size());
  }
  entry.set_segment(std::move(body));
  return absl::OkStatus();
}

// Whether one block, and one pack, may have both.
bool is_in_same_file(SegmentIndex index, std::optional<SegmentIndex> other) {
  return other && index / kSegmentsPerFile == *other / kSegmentsPerFile;
}

}  // namespace

absl::StatusOr<std::string> RetryingClient::fetch_body(
    const std::string& target, std::string_view method) {
  ClientResponse response;
  TWINWARP_RETURN_IF_ERROR(retry_until_available(
      [&]() -> absl::Status {
        TWINWARP_ASSIGN_OR_RETURN(response,
                                  client_.send_request(method, target));
        return convert_to_status(response);
      },
      retry_timeout_));
  return std::move(response.body);
}

bool is_lost_segment_error(const absl::Status& status) {
  return absl::StrContains(status.message(),
                           "no reachable node has an intact copy");
}

std::vector<EntryFetcher> create_cluster_fetchers(const ClientOptions& options,
                                                  Duration retry_timeout,
                                                  const pb::Genesis& genesis) {
  const bool allows_span = genesis.format_version() >= kFirstFormatWithSpans;
  std::vector<EntryFetcher> fetchers;
  while (fetchers.size() < kConnectionCount) {
    fetchers.emplace_back(
        [client = std::make_shared<RetryingClient>(options, retry_timeout),
         allows_span](LpIndex lp, pb::BackupFile::Entry& entry) {
          return fetch_cluster_entry(*client, allows_span, lp, entry);
        });
  }
  return fetchers;
}

absl::Status BackupCopier::copy_history(Time time, Time last_time,
                                        BackupArchive& archive) {
  const Duration min_step_length =
      kSegmentsPerStep * cluster_.genesis.settings().segment_duration();
  Duration step_length = min_step_length;
  bool is_first_step = true;
  do {
    const auto start_time = std::chrono::steady_clock::now();
    const Time end_time = std::clamp(last_time, time, time + step_length);
    TWINWARP_RETURN_IF_ERROR(
        copy_step({archive.interval.first_time, time}, end_time));
    // A new switch is at or after the end of the backup, so the existing files
    // keep their meaning.
    if (std::exchange(is_first_step, false)) {
      archive.genesis = cluster_.genesis;
      TWINWARP_RETURN_IF_ERROR(archive.write_genesis());
      if (copy_records_) std::exchange(copy_records_, {})(archive);
    }
    archive.interval.last_time = time = end_time;
    archive.drained_addresses = cluster_.drained_addresses;
    TWINWARP_RETURN_IF_ERROR(archive.write_manifest());
    // The syncs of the manifest would otherwise dominate for a small plant.
    const bool is_short =
        std::chrono::steady_clock::now() - start_time < kTargetStepDuration;
    step_length = std::clamp(is_short ? 4 * step_length : step_length / 2,
                             min_step_length, kMaxStepFactor * min_step_length);
  } while (time < last_time);
  return absl::OkStatus();
}

absl::Status BackupCopier::copy_around_lost_segments(Time last_time,
                                                     BackupArchive& archive) {
  const Duration step = cluster_.genesis.settings().segment_duration();
  const Time& time = archive.interval.last_time;
  absl::Status status;
  do {
    // The failed step has fetched entries that it has not written.
    ranges_.clear();
    do {
      status = copy_history(time, std::min(time + step, last_time), archive);
    } while (status.ok() && time < last_time);
    for (Time first_time = time;
         is_lost_segment_error(status) && first_time < last_time;) {
      first_time = std::min(first_time + step, last_time);
      BackupArchive next = archive;
      next.begin_interval(first_time);
      if (!archive.has_manifest()) next.earlier_intervals.clear();
      status = copy_history(first_time, first_time, next);
      if (status.ok()) archive = std::move(next);
    }
    TWINWARP_RETURN_IF_ERROR(status);
    status = copy_history(time, last_time, archive);
  } while (is_lost_segment_error(status));
  return status;
}

absl::Status BackupCopier::copy_step(BackupInterval interval, Time end_time) {
  // A step that failed may have left some.
  TWINWARP_RETURN_IF_ERROR(files_.finish_writes());
  // No entry of a new interval may depend on a span in an earlier file.
  if (interval.first_time == interval.last_time) ranges_.clear();
  const auto [first_index, last_index] =
      layout_.find_index_range(interval.last_time, end_time);
  if (!first_copied_index_) first_copied_index_ = first_index;
  for (SegmentId id = {0, first_index}; id.index <= last_index; ++id.index) {
    for (id.lp = 0; id.lp < cluster_.lp_count;
         id.lp += BackupArchive::kGroupSize) {
      TWINWARP_RETURN_IF_ERROR(
          update_file(id, {interval.first_time, end_time}, interval.last_time));
    }
  }
  return files_.finish_writes();
}

absl::Status BackupCopier::repair_files(BackupArchive& archive) {
  const SegmentIndex start_index = archive.next_verified_index;
  std::uintmax_t verified_bytes = 0;
  absl::Status loss;
  changed_index_.reset();
  for (const BackupInterval interval : archive.list_intervals()) {
    ranges_.clear();
    const auto [first_index, last_index] =
        layout_.find_index_range(interval.first_time, interval.last_time);
    for (SegmentId id = {0, first_index}; id.index <= last_index; ++id.index) {
      const bool reads_files =
          id.index >= start_index && verified_bytes < kMaxVerifiedBytes;
      if (reads_files) {
        archive.next_verified_index = id.index + 1;
      }
      // A new entry may have a shorter block than the one that it replaces.
      const bool follows_change = is_in_same_file(id.index, changed_index_);
      if (!reads_files && !follows_change) ranges_.clear();
      for (id.lp = 0; id.lp < cluster_.lp_count;
           id.lp += BackupArchive::kGroupSize) {
        const std::optional<std::uintmax_t> size = files_.find_stored_size(id);
        // This run may have replaced a lost pack by one with only new history.
        const bool is_new_pack =
            is_in_same_file(id.index, first_copied_index_) &&
            files_.is_packed(id);
        if (size && !reads_files && !follows_change && !is_new_pack) continue;
        if (size && reads_files) verified_bytes += *size;
        if (!size && !follows_change) {
          // If this run is interrupted, the next one reads those later files.
          BackupArchive interrupted = archive;
          interrupted.next_verified_index = id.index;
          TWINWARP_RETURN_IF_ERROR(interrupted.write_manifest());
        }
        absl::Status status = update_file(id, interval, kMaxTime);
        if (status.ok()) continue;
        if (!absl::IsOutOfRange(status)) return status;
        loss.Update(absl::DataLossError(fmt::format(
            "the new history is copied, but \"{}\" is missing, outdated or "
            "damaged, and its history has expired; replace it by an intact "
            "copy, or start a backup in a new directory",
            files_.get_file_path(id).string())));
      }
    }
    TWINWARP_RETURN_IF_ERROR(files_.finish_writes());
  }
  if (verified_bytes < kMaxVerifiedBytes) archive.next_verified_index = 0;
  return loss;
}

absl::Status BackupCopier::update_file(SegmentId first, BackupInterval interval,
                                       Time valid_time) {
  absl::StatusOr<pb::BackupFile> file = files_.read_segments(first);
  if (absl::IsDataLoss(file.status())) {
    fmt::print(stderr, "warning: {}\n", std::string(file.status().message()));
    file = files_.create_empty_file(first.index);
  }
  TWINWARP_RETURN_IF_ERROR(file.status());
  const LpIndex end_lp =
      std::min(first.lp + BackupArchive::kGroupSize, cluster_.lp_count);
  std::vector<LpIndex> missing_lps;
  bool has_changed = false;
  for (SegmentId id = first; id.lp < end_lp; ++id.lp) {
    if (!contains_segment(layout_, interval, id)) continue;
    const Time end_time =
        std::min(layout_.get_end_time(id), interval.last_time);
    pb::BackupFile::Entry& entry = (*file->mutable_entries())[id.lp];
    if (std::min<Time>(entry.end_time(), valid_time) >= end_time &&
        accept_entry(id, entry)) {
      continue;
    }
    has_changed = true;
    entry.Clear();
    entry.set_end_time(end_time);
    const EntryRange& range = ranges_[id.lp];
    if (!range.is_fetched || id.index <= range.first_index ||
        id.index > range.last_index) {
      missing_lps.push_back(id.lp);
    }
  }
  if (!has_changed) return absl::OkStatus();
  changed_index_ = first.index;
  TWINWARP_RETURN_IF_ERROR(fetch_entries(missing_lps, *file));
  return files_.write_segments(first, *std::move(file));
}

bool BackupCopier::accept_entry(SegmentId id,
                                const pb::BackupFile::Entry& entry) {
  const auto range = ranges_.find(id.lp);
  if (entry.segment().empty()) {
    return range == ranges_.end() || id.index <= range->second.last_index;
  }
  if (range == ranges_.end() || range->second.first_index != id.index) {
    ranges_[id.lp] = {id.index, id.index + entry.later_segment_count()};
  }
  return true;
}

absl::Status BackupCopier::fetch_entries(const std::vector<LpIndex>& lps,
                                         pb::BackupFile& file) {
  auto& entries = *file.mutable_entries();
  std::atomic<std::size_t> next_index = 0;
  const auto fetch_remaining = [&](const EntryFetcher& fetch_entry) {
    absl::Status status;
    for (std::size_t index = 0; (index = next_index++) < lps.size();) {
      status = fetch_entry(lps[index], entries.at(lps[index]));
      if (!status.ok()) next_index = lps.size();
    }
    return status;
  };
  std::vector<std::future<absl::Status>> results;
  for (const EntryFetcher& fetcher : fetchers_) {
    if (results.size() == lps.size()) break;
    results.push_back(
        std::async(std::launch::async, fetch_remaining, std::cref(fetcher)));
  }
  absl::Status status;
  for (auto& result : results) status.Update(result.get());
  TWINWARP_RETURN_IF_ERROR(status);
  for (const LpIndex lp : lps) {
    ranges_[lp] = {file.index(),
                   file.index() + entries.at(lp).later_segment_count(),
                   /*is_fetched=*/true};
  }
  return absl::OkStatus();
}

}  // namespace twinwarp
