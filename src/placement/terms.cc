#include "placement/terms.h"

#include <algorithm>

#include "placement/placement.h"

namespace twinwarp {
namespace {

bool has_same_log(const pb::Configuration& last, const pb::Configuration& next,
                  int lp) {
  const auto are_equal = [&](const auto& left, const auto& right) {
    return std::ranges::is_permutation(left, right) &&
           std::ranges::all_of(left, [&](NodeIndex node) {
             return find_member(last, node)->incarnation() ==
                    find_member(next, node)->incarnation();
           });
  };
  return get_primary(last, lp) == get_primary(next, lp) &&
         are_equal(last.lps(lp).replicas(), next.lps(lp).replicas()) &&
         are_equal(last.lps(lp).witnesses(), next.lps(lp).witnesses());
}

// Returns 0 if `member` continues no term. A register of format 5 may have the
// ended term of an evicted member.
std::uint64_t get_continued_term(const pb::Member& member) {
  return member.state() == pb::Member::ACTIVE ? member.continued_term() : 0;
}

}  // namespace

std::uint64_t get_term(const pb::Configuration& configuration, NodeIndex node) {
  const pb::Member* const member = find_member(configuration, node);
  const std::uint64_t term =
      member != nullptr ? get_continued_term(*member) : 0;
  return term != 0 ? term : configuration.epoch();
}

std::uint64_t get_lp_term(const pb::Configuration& configuration, LpIndex lp) {
  return configuration.lps().empty()
             ? configuration.epoch()
             : get_term(configuration, get_primary(configuration, lp));
}

std::uint64_t get_oldest_term(const pb::Configuration& configuration) {
  std::uint64_t term = configuration.epoch();
  for (const pb::Member& member : configuration.members()) {
    if (get_continued_term(member) != 0)
      term = std::min(term, member.continued_term());
  }
  return term;
}

pb::CommitPoint create_epoch_end(
    const pb::Configuration& configuration, Time time,
    const google::protobuf::RepeatedField<std::uint64_t>& batch_counts) {
  pb::CommitPoint end;
  end.set_epoch(configuration.epoch());
  end.set_time(time);
  *end.mutable_batch_counts() = batch_counts;
  for (const pb::Member& member : configuration.members()) {
    if (get_continued_term(member) == 0) continue;
    end.mutable_continued_terms()->Resize(static_cast<int>(member.index()), 0);
    end.add_continued_terms(member.continued_term());
  }
  return end;
}

void continue_terms(const pb::Configuration& last,
                    std::uint64_t activated_epoch,
                    std::set<NodeIndex> restarted_nodes,
                    pb::Configuration& next) {
  for (int lp = 0; lp < next.lps_size(); ++lp) {
    if (!has_same_log(last, next, lp))
      restarted_nodes.insert({get_primary(last, lp), get_primary(next, lp)});
  }
  const std::set<NodeIndex> primaries = list_primaries(next);
  for (pb::Member& member : *next.mutable_members()) {
    const std::uint64_t term = get_term(last, member.index());
    if (primaries.contains(member.index()) && term <= activated_epoch &&
        !restarted_nodes.contains(member.index())) {
      member.set_continued_term(term);
    }
  }
}

}  // namespace twinwarp
