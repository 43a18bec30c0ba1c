#include "scenario/run/baseline_cache.h"

#include <algorithm>
#include <utility>

namespace twinwarp {
namespace {

constexpr Duration kBaselinePieceTimeout = 2 * kSecond;

}  // namespace

BaselineCache::BaselineCache(Messenger& messenger, const Clock& clock,
                             Executor& executor)
    : messenger_(messenger), clock_(clock), executor_(executor) {
  messenger.register_service<pb::BaselinePieceRequest, pb::BaselinePiece>(
      [this](Peer, const pb::BaselinePieceRequest& request,
             const Callback<pb::BaselinePiece>& reply) {
        reply(read_piece(request));
      });
}

SharedBaseline BaselineCache::find_baseline(const pb::BaselineId& id) {
  const auto entry = entries_.find(get_key(id));
  if (entry == entries_.end()) return nullptr;
  entry->second.last_use_time = clock_.get_monotonic_time();
  return entry->second.baseline;
}

void BaselineCache::add_baseline(const pb::BaselineId& id,
                                 SharedBaseline baseline) {
  Entry& entry = entries_[get_key(id)];
  entry.id = id;
  entry.last_use_time = clock_.get_monotonic_time();
  if (entry.baseline == nullptr ||
      entry.baseline->get_end_time() < baseline->get_end_time()) {
    std::swap(entry.baseline, baseline);
  }
  release_in_task(executor_, std::move(baseline));
}

absl::StatusOr<pb::BaselinePiece> BaselineCache::read_piece(
    const pb::BaselinePieceRequest& request) {
  const SharedBaseline baseline = find_baseline(request.id());
  if (baseline == nullptr || request.version() != Baseline::kVersion ||
      baseline->get_end_time() <= request.cached_end_time()) {
    return absl::NotFoundError(
        "no baseline with this id and version exceeds cached_end_time");
  }
  const std::vector<Baseline::Piece>& pieces = baseline->get_pieces();
  const bool has_prefix =
      request.piece_count() < pieces.size() &&
      baseline->get_prefix_hash(request.piece_count()) == request.prefix_hash();
  pb::BaselinePiece piece;
  piece.set_index(has_prefix ? request.piece_count() : 0);
  piece.set_contents(*pieces[piece.index()]);
  piece.set_prefix_hash(baseline->get_prefix_hash(piece.index() + 1));
  piece.set_is_last(piece.index() + 1 == pieces.size());
  return piece;
}

void BaselineCache::copy_baseline(const pb::BaselineId& id, Time end_time,
                                  NodeIndex source,
                                  std::function<void()> done) {
  const SharedBaseline cached = find_baseline(id);
  const Time cached_end_time = cached ? cached->get_end_time() : kMinTime;
  if (cached_end_time >= end_time) return done();
  Copy& copy = copies_[get_key(id)];
  copy.waiters.push_back(std::move(done));
  if (copy.waiters.size() > 1) return;
  *copy.request.mutable_id() = id;
  copy.request.set_version(Baseline::kVersion);
  copy.request.set_cached_end_time(cached_end_time);
  copy.source = source;
  copy.prefix = cached;
  copy.baseline = std::make_shared<Baseline>(cached ? *cached : Baseline());
  copy.shared_bytes = copy.baseline->get_size_bytes();
  request_piece(copy);
}

void BaselineCache::request_piece(Copy& copy) {
  const std::size_t piece_count = copy.baseline->get_pieces().size();
  copy.request_time = clock_.get_monotonic_time();
  copy.request.set_piece_count(piece_count);
  copy.request.set_prefix_hash(copy.baseline->get_prefix_hash(piece_count));
  messenger_.call_peer<pb::BaselinePiece>(
      copy.source, Lane::kBulk, copy.request, kBaselinePieceTimeout,
      copy.lifetime.guard_callback(std::bind_front(
          &BaselineCache::receive_piece, this, std::ref(copy))));
}

// A copy runs at the priority of the live twin, so it must leave both nodes
// idle for part of the time.
void BaselineCache::schedule_next_piece(Copy& copy) {
  const Duration pause = (clock_.get_monotonic_time() - copy.request_time) / 3;
  if (pause == 0) return request_piece(copy);
  messenger_.get_tasks().schedule_timer(
      pause,
      copy.lifetime.guard_callback([this, &copy] { request_piece(copy); }));
}

void BaselineCache::receive_piece(Copy& copy,
                                  absl::StatusOr<pb::BaselinePiece> piece) {
  const Key key = get_key(copy.request.id());
  if (!piece.ok()) return finish_copy(key);
  if (piece->index() < copy.request.piece_count()) {
    release_in_task(executor_,
                    std::exchange(copy.baseline, std::make_shared<Baseline>()));
    copy.shared_bytes = 0;
  }
  Baseline& baseline = *copy.baseline;
  const absl::Status status =
      baseline.append_piece(std::make_shared<const std::string>(
          std::move(*piece->mutable_contents())));
  if (!status.ok() || baseline.get_prefix_hash(baseline.get_pieces().size()) !=
                          piece->prefix_hash()) {
    return finish_copy(key);
  }
  if (!piece->is_last()) return schedule_next_piece(copy);
  add_baseline(copy.request.id(), std::move(copy.baseline));
  finish_copy(key);
}

void BaselineCache::finish_copy(const Key& key) {
  const auto node = copies_.extract(key);
  Copy& copy = node.mapped();
  release_in_task(executor_, std::move(copy.baseline));
  release_in_task(executor_, std::move(copy.prefix));
  for (const std::function<void()>& waiter : copy.waiters) waiter();
}

void BaselineCache::evict_baselines(std::size_t max_size_bytes) {
  const Time now = clock_.get_monotonic_time();
  std::vector<std::pair<Time, Key>> unused_entries;
  for (auto& [key, entry] : entries_) {
    if (entry.baseline.use_count() > 1) {
      entry.last_use_time = now;
    } else {
      unused_entries.emplace_back(entry.last_use_time, key);
    }
  }
  std::ranges::sort(unused_entries);
  std::size_t size_bytes = get_size_bytes();
  for (const auto& [last_use_time, key] : unused_entries) {
    if (now - last_use_time < kIdleTimeout && size_bytes <= max_size_bytes) {
      break;
    }
    size_bytes -= entries_.at(key).baseline->get_size_bytes();
    release_in_task(executor_,
                    std::move(entries_.extract(key).mapped().baseline));
  }
  while (!copies_.empty() && get_size_bytes() > max_size_bytes) {
    finish_copy(copies_.begin()->first);
  }
}

std::size_t BaselineCache::get_size_bytes() const {
  std::size_t size_bytes = 0;
  for (const auto& [key, entry] : entries_) {
    size_bytes += entry.baseline->get_size_bytes();
  }
  for (const auto& [key, copy] : copies_) {
    size_bytes += copy.baseline->get_size_bytes() - copy.shared_bytes;
  }
  return size_bytes;
}

std::vector<pb::CachedBaseline> BaselineCache::list_baselines() const {
  std::vector<pb::CachedBaseline> baselines;
  for (const auto& [key, entry] : entries_) {
    pb::CachedBaseline& cached = baselines.emplace_back();
    *cached.mutable_id() = entry.id;
    cached.set_end_time(entry.baseline->get_end_time());
    cached.set_size_bytes(entry.baseline->get_size_bytes());
  }
  return baselines;
}

}  // namespace twinwarp
