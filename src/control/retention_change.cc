#include "control/retention_change.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/version_history.h"
#include "control/settings_change.h"

namespace twinwarp {
namespace {

// Bounds the size of the control register.
constexpr int kMaxRecurringBackupCount = 64;

// Returns the earliest end of a backup at or after `floor`, or kMaxTime. One
// that ends before `floor` has a gap in any case.
Time find_earliest_backup_end(const pb::ControlState& state, Time floor) {
  Time time = state.has_backup_time() && state.backup_time() >= floor
                  ? state.backup_time()
                  : kMaxTime;
  for (const pb::RecurringBackup& backup : state.recurring_backups()) {
    if (backup.end_time() >= floor)
      time = std::min<Time>(time, backup.end_time());
  }
  return time;
}

// Replaces the two entries with the closest ends by one that protects both. It
// has no directory_id, so that a run on one directory cannot release the other.
void merge_closest_backups(pb::ControlState& state) {
  auto& backups = *state.mutable_recurring_backups();
  std::ranges::sort(backups, {}, &pb::RecurringBackup::end_time);
  const auto get_gap = [&backups](int later_index) {
    return backups[later_index].end_time() -
           backups[later_index - 1].end_time();
  };
  int index = 1;
  for (int candidate = 2; candidate < backups.size(); ++candidate) {
    if (get_gap(candidate) < get_gap(index)) index = candidate;
  }
  pb::RecurringBackup& merged = backups[index - 1];
  merged.clear_directory_id();
  merged.clear_quoted_path();
  merged.set_run_time(std::max(merged.run_time(), backups[index].run_time()));
  backups.erase(backups.begin() + index);
}

void update_recurring_backups(const pb::SettingsChange& change,
                              pb::Settings settings, Time now,
                              pb::ControlState& state) {
  // Otherwise an abandoned directory could renew its own backup_lag forever.
  settings.clear_backup_lag();
  const Time floor = get_retention_floor(settings, change.backup_time());
  auto& backups = *state.mutable_recurring_backups();
  const auto is_obsolete = [&](const pb::RecurringBackup& backup) {
    return (backup.directory_id() != 0 &&
            backup.directory_id() == change.backup_directory_id()) ||
           backup.run_time() < floor;
  };
  backups.erase(std::remove_if(backups.begin(), backups.end(), is_obsolete),
                backups.end());
  if (change.backup_directory_id() == 0) return;
  pb::RecurringBackup& backup = *backups.Add();
  backup.set_directory_id(change.backup_directory_id());
  backup.set_end_time(change.backup_time());
  backup.set_run_time(now);
  backup.set_quoted_path(change.quoted_backup_path());
  if (backups.size() > kMaxRecurringBackupCount) merge_closest_backups(state);
}

}  // namespace

bool record_backup_run(const pb::SettingsChange& change, pb::Settings settings,
                       Time now, pb::ControlState& state) {
  const Time backup_time = change.backup_time();
  state.set_backup_time(backup_time);
  update_recurring_backups(change, settings, now, state);
  const Time end_time = now - settings.lateness();
  Time covered_time =
      std::max<Time>(backup_time, settings.backup_lag().end_time());
  for (const pb::Downtime& downtime : settings.downtimes()) {
    if (downtime.begin_time() <= covered_time)
      covered_time = std::max<Time>(covered_time, downtime.end_time());
  }
  if (end_time - covered_time < get_min_downtime(settings)) return false;
  const Time begin_time = std::min(
      backup_time, find_earliest_backup_end(
                       state, get_retention_floor(settings, backup_time)));
  settings.mutable_backup_lag()->set_begin_time(begin_time);
  settings.mutable_backup_lag()->set_end_time(end_time);
  count_automatic_change(settings);
  *state.mutable_requested_settings() = std::move(settings);
  return true;
}

std::optional<pb::Settings> raise_retention_floor(pb::Settings settings,
                                                  const pb::Genesis& genesis,
                                                  const pb::ControlState& state,
                                                  Time commit_time) {
  if (settings.retention() == 0) return std::nullopt;
  const Time floor = std::max<Time>(genesis.start_time(),
                                    get_retention_floor(settings, commit_time));
  // Earlier releases recorded no backup_time, so their last backup may end at
  // any retained time before the upgrade.
  if (!state.has_backup_time() &&
      get_model_version(genesis, find_version(genesis, floor)) !=
          get_newest_model_version(genesis)) {
    return std::nullopt;
  }
  const Time next_floor =
      std::min<Time>(commit_time - settings.retention(),
                     find_earliest_backup_end(state, floor));
  if (next_floor - floor < get_min_downtime(settings)) return std::nullopt;
  settings.set_retention_floor(next_floor);
  count_automatic_change(settings);
  return settings;
}

std::optional<std::string> describe_limiting_backup(
    const pb::Settings& settings, const pb::ControlState& state,
    Time commit_time) {
  const Time end_time = find_earliest_backup_end(
      state, get_retention_floor(settings, commit_time));
  if (settings.retention() == 0 ||
      end_time >= commit_time - settings.retention())
    return std::nullopt;
  std::string subject = "a backup directory";
  for (const pb::RecurringBackup& backup : state.recurring_backups()) {
    if (backup.end_time() == end_time && !backup.quoted_path().empty())
      subject = "the backup directory " + backup.quoted_path();
  }
  return fmt::format(
      "the disks keep the history from {} on, because {} lacks it; run that "
      "backup, or shorten retention",
      format_time(end_time), subject);
}

}  // namespace twinwarp
