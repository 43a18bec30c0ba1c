#include "cluster/load_balancer.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "cluster/placement.h"

namespace twinwarp {
namespace {

// Each moved LP's history has to be copied.
constexpr int kMaxSwapCount = 32;

struct Home {
  NodeIndex node = 0;
  std::uint64_t load = 0;
  std::set<std::pair<std::uint64_t, LpIndex>> lps;
};

void move_lp(std::pair<std::uint64_t, LpIndex> lp, Home& from, Home& to) {
  from.lps.erase(lp);
  from.load -= lp.first;
  to.lps.insert(lp);
  to.load += lp.first;
}

}  // namespace

bool balance_homes(const std::vector<std::uint64_t>& loads,
                   pb::Configuration& configuration) {
  std::map<NodeIndex, Home> by_node;
  for (LpIndex lp = 0; lp < loads.size(); ++lp) {
    const NodeIndex node = configuration.lps(static_cast<int>(lp)).home();
    Home& home = by_node[node];
    home.node = node;
    home.load += loads[lp];
    home.lps.emplace(loads[lp], lp);
  }
  std::vector<Home> homes;
  for (auto& [node, home] : by_node) homes.push_back(std::move(home));
  const auto get_peak = [&homes] {
    return std::ranges::max_element(homes, {}, &Home::load)->load;
  };
  const std::uint64_t initial_peak = get_peak();
  for (int count = 0; count < kMaxSwapCount; ++count) {
    const auto [quiet, busy] =
        std::ranges::minmax_element(homes, {}, &Home::load);
    const auto hot = *busy->lps.rbegin();
    const auto cold = *quiet->lps.begin();
    if (hot.first <= cold.first ||
        quiet->load + hot.first - cold.first >= busy->load) {
      break;
    }
    move_lp(hot, *busy, *quiet);
    move_lp(cold, *quiet, *busy);
  }
  if (get_peak() >= initial_peak / 4 * 3) return false;
  for (const Home& home : homes) {
    for (const auto& [load, lp] : home.lps) {
      configuration.mutable_lps(static_cast<int>(lp))->set_home(home.node);
    }
  }
  return true;
}

}  // namespace twinwarp
