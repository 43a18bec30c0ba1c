#include "plant/orders/repetition_check.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <optional>
#include <vector>

#include "plant/orders/evicted_orders.h"
#include "plant/orders/orders.h"
#include "plant/orders/sequence_wrap.h"

namespace twinwarp::plant {
namespace {

// With this many expected differences, new orders have under a quarter of them
// with a probability of 2e-5.
constexpr double kMinExpectedDifferenceCount = 20;

struct Repetition {
  OrderChange change;
  Order ended;
};

// Whether `ended` could be the order that `change` describes.
bool has_equal_attributes(const OrderChange& change,
                          std::pair<std::uint8_t, std::uint8_t> ended) {
  const auto are_equal = [](std::uint8_t left, std::uint8_t right) {
    return left == kNoAttribute || right == kNoAttribute || left == right;
  };
  return are_equal(change.variant, ended.first) &&
         are_equal(change.color, ended.second);
}

enum class Evidence : std::uint8_t { kNone, kRepeated, kNew };

// Compares the orders whose attributes differ with the number that independent
// ones would give.
Evidence weigh_attributes(const std::vector<Repetition>& repetitions) {
  std::map<std::pair<std::uint8_t, std::uint8_t>, int> ended_counts;
  for (const Repetition& entry : repetitions)
    ++ended_counts[{entry.ended.variant, entry.ended.color}];
  double count = 0;
  double expected_count = 0;
  for (const auto& [change, ended] : repetitions) {
    count += has_equal_attributes(change, {ended.variant, ended.color}) ? 0 : 1;
    for (const auto& [attributes, ended_count] : ended_counts) {
      if (!has_equal_attributes(change, attributes))
        expected_count += ended_count / static_cast<double>(repetitions.size());
    }
  }
  if (count > 0 && count >= expected_count / 4) return Evidence::kNew;
  return expected_count >= kMinExpectedDifferenceCount ? Evidence::kRepeated
                                                       : Evidence::kNone;
}

// Returns the latest ended order with the ID and the sequence of `change`.
std::optional<Order> find_ended_order(Step& step, const OrderChange& change) {
  const auto history = step.get_view().copy_record<OrderHistoryRecord>();
  const std::uint32_t modulus = history.get_modulus();
  if (const auto order = OrderTable(step).find_order(change.id)) {
    const bool has_ended = order->status == OrderStatus::kStarted ||
                           order->status == OrderStatus::kSkipped;
    return has_ended && order->sequence ==
                            change.sequence + order->cycle_index * modulus
               ? order
               : std::nullopt;
  }
  // The last cycle may not have reached this sequence.
  const std::uint32_t last_cycle =
      modulus != 0 ? history.max_sequence / modulus : 0;
  for (const std::uint32_t cycle : {last_cycle, std::max(last_cycle, 1U) - 1}) {
    auto order = find_evicted_order(step.get_view(), change.id,
                                    change.sequence + cycle * modulus);
    if (!order) continue;
    order->cycle_index = cycle;
    return order;
  }
  return std::nullopt;
}

// Removes the repetitions from which the request's `sequences` lead to the
// source's `next_order`, or else its highest sequence, without a gap of half
// their range, as a whole plan's do.
void select_distant_repetitions(const OrderHistoryRecord& history,
                                const std::optional<Order>& next_order,
                                std::vector<std::uint32_t> sequences,
                                std::vector<Repetition>& repetitions) {
  const std::uint32_t max_gap =
      std::max(history.max_received_sequence / 2, kMaxSequenceStep);
  std::ranges::sort(sequences, std::greater());
  std::uint32_t lowest = history.max_sequence;
  if (next_order) lowest = std::min(lowest, next_order->sequence);
  for (const std::uint32_t sequence : sequences) {
    if (sequence < lowest && lowest - sequence <= max_gap) lowest = sequence;
  }
  std::erase_if(repetitions, [&](const Repetition& entry) {
    return entry.ended.sequence >= lowest;
  });
}

// Whether one of `repetitions` would begin a cycle after that of `history`,
// although its request does not continue the sequence from its limit.
bool begins_cycle(const OrderHistoryRecord& history,
                  const std::vector<Repetition>& repetitions) {
  const std::uint32_t modulus = history.get_modulus();
  const std::uint32_t last_cycle =
      modulus != 0 ? history.max_sequence / modulus : 0;
  return std::ranges::any_of(repetitions, [&](const Repetition& entry) {
    return entry.ended.cycle_index >= last_cycle && !entry.change.extent.wraps;
  });
}

}  // namespace

bool may_be_repetition(const OrderChange& change) {
  return !change.is_cancelled && !change.extent.has_stated_cycle &&
         is_job_number(change.id);
}

RepetitionVerdict check_repetitions(const PlantModel& model, ObjectIndex source,
                                    std::string_view state, Time time,
                                    std::span<const OrderChange> changes) {
  EventContext context(model.get_object_count());
  StateBuffer copy;
  copy.resize_bytes(state.size());
  std::memcpy(copy.get_data(), state.data(), state.size());
  const auto former_history =
      StateView(copy.get_bytes()).copy_record<OrderHistoryRecord>();
  std::vector<Repetition> rebuilt;
  std::vector<Repetition> ignored;
  std::vector<std::uint32_t> sequences;
  std::optional<Order> next_order;
  for (const OrderChange& change : changes) {
    context.begin_event({.time = time, .receiver = source}, copy, 0);
    Step step(model, context);
    if (&change == changes.data())
      next_order = OrderTable(step).find_first_planned_order();
    const std::optional<Order> ended = find_ended_order(step, change);
    apply_order_change(step, change);
    const std::optional<Order> order = OrderTable(step).find_order(change.id);
    if (order || ended) sequences.push_back((order ? order : ended)->sequence);
    if (!ended) continue;
    const bool is_rebuilt = order && order->cycle_index > ended->cycle_index;
    (is_rebuilt ? rebuilt : ignored).push_back({change, *ended});
  }
  RepetitionVerdict verdict = {static_cast<std::uint32_t>(ignored.size())};
  const auto report_doubt = [&](RepetitionVerdict::Doubt doubt,
                                const std::vector<Repetition>& repetitions) {
    const Order& first = repetitions.front().ended;
    verdict.doubt = doubt;
    verdict.doubtful_count = repetitions.size();
    verdict.cycle_index = first.cycle_index;
    verdict.first_id = first.id;
    return verdict;
  };
  const Evidence rebuilt_evidence = weigh_attributes(rebuilt);
  if (rebuilt_evidence == Evidence::kRepeated ||
      (rebuilt_evidence == Evidence::kNone &&
       begins_cycle(former_history, rebuilt)))
    return report_doubt(RepetitionVerdict::kLooksRepeated, rebuilt);
  const auto history =
      StateView(copy.get_bytes()).copy_record<OrderHistoryRecord>();
  select_distant_repetitions(history, next_order, std::move(sequences),
                             ignored);
  const Evidence evidence = weigh_attributes(ignored);
  if (evidence == Evidence::kNew ||
      (evidence == Evidence::kNone && !ignored.empty() &&
       history.max_received_sequence <= kWrappingSequences.back()))
    return report_doubt(RepetitionVerdict::kLooksNew, ignored);
  return verdict;
}

}  // namespace twinwarp::plant
