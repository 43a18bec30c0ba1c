#include "plant/orders/order_values.h"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "base/status.h"
#include "plant/definition/clock_time.h"
#include "plant/definition/field_error.h"
#include "plant/definition/names.h"
#include "plant/definition/parameters.h"
#include "plant/definition/sensor_values.h"

namespace twinwarp::plant {
namespace {

using Json = nlohmann::json;

// The next value marks the reading of a lost hold.
constexpr std::uint32_t kMaxOrderSequence = 0xfffffffe;
constexpr std::array<std::string_view, 8> kOrderFields = {
    "id",     "sequence", "variant", "color",
    "source", "cancel",   "due",     "sequence_cycle"};

bool parse_attribute(const std::string& text, std::size_t count,
                     std::uint8_t& attribute) {
  if (text == "-") return true;
  std::uint32_t index = 0;
  if (!absl::SimpleAtoi(text, &index) || index >= count) return false;
  attribute = index;
  return true;
}

// The exact spelling has priority over one in another case.
absl::StatusOr<std::string> format_attribute(
    const Json& order, const char* field,
    const std::vector<std::string>& names) {
  const Json value = order.value(field, Json());
  if (value.is_null()) return "-";
  const std::string name = get_text(value);
  std::optional<std::size_t> index = find_name<std::size_t>(names, name);
  for (std::size_t other = 0; !index && other < names.size(); ++other) {
    if (absl::EqualsIgnoreCase(names[other], name)) index = other;
  }
  if (index) return fmt::to_string(*index);
  return create_field_error(
      field, value, fmt::format("must be one of {}", fmt::join(names, ", ")));
}

// Returns the Unix time in whole seconds, or 0 for "none".
absl::StatusOr<std::uint32_t> parse_due_seconds(const Calendar& calendar,
                                                const Json& value) {
  if (value == "none") return 0;
  const std::string text =
      value.is_number_integer() ? value.dump() : get_text(value);
  // A date lasts until the last second of its day.
  absl::StatusOr<Time> time = parse_clock_time(calendar, text + "T23:59:59", 0);
  if (!time.ok()) time = parse_clock_time(calendar, text, 0);
  // A time of day has become one of 1970, and so have Unix seconds.
  if (time.ok() && *time > 366 * kDay && *time / kSecond <= UINT32_MAX)
    return *time / kSecond;
  return create_field_error(
      "due", value,
      R"(must be a date such as "2027-01-11", a local time such as )"
      R"("2027-01-11T06:00", an RFC 3339 time before 2106, or "none")");
}

std::string get_order_id(const Json& order) {
  const Json value = order.value("id", Json());
  return value.is_number_integer() ? value.dump() : get_text(value);
}

// Removes its letter from `text`.
RequestExtent consume_request_extent(std::string& text) {
  if (text.ends_with('S')) {
    text.pop_back();
    return {.has_stated_cycle = true};
  }
  for (std::size_t index = 0; index < kWrappingSequences.size(); ++index) {
    for (const char base : {'a', 'A', 'E'}) {
      if (!text.ends_with(static_cast<char>(base + index))) continue;
      text.pop_back();
      return {kWrappingSequences[index], base != 'a', base == 'E'};
    }
  }
  return {};
}

// Returns the highest limit that the sorted `sequences` approach and reach, or
// else the lowest one among them.
RequestExtent find_reached_limit(const std::vector<std::uint32_t>& sequences) {
  RequestExtent extent;
  for (const std::uint32_t limit : kWrappingSequences) {
    if (limit > sequences.back()) break;
    if (std::ranges::any_of(sequences, [&](std::uint32_t sequence) {
          return are_sequences_adjacent(sequence, limit);
        })) {
      extent = {.limit = limit};
    } else if (extent.limit == 0 &&
               std::ranges::binary_search(sequences, limit)) {
      extent = {.limit = limit, .is_limit_isolated = true};
    }
  }
  return extent;
}

class OrderConverter {
 public:
  OrderConverter(const PlantDefinition& plant, Time time)
      : plant_(plant), time_(time) {
    for (ObjectIndex index = 0; index < plant.objects.size(); ++index) {
      const ObjectDefinition& object = plant.objects[index];
      if (object.type == ObjectType::kSource && !object.is_feeder) {
        body_sources_.push_back(index);
      }
    }
  }

  absl::Status add_order(const Json& order, std::uint32_t index) {
    for (const auto& item : order.items()) {
      if (find_name<std::size_t>(kOrderFields, item.key())) continue;
      return create_unknown_field_error(item.key(), item.value(), kOrderFields);
    }
    TWINWARP_ASSIGN_OR_RETURN(const ObjectIndex source, select_source(order));
    TWINWARP_ASSIGN_OR_RETURN(const std::string id, register_id(order, source));
    const Json cancel = order.value("cancel", Json(false));
    if (!cancel.is_boolean()) {
      return create_field_error("cancel", cancel, "must be true or false");
    }
    if (cancel.get<bool>()) {
      cancellations_.emplace_back(source, IndexedText{id, index});
      return absl::OkStatus();
    }
    const Json sequence = order.value("sequence", Json());
    if (!sequence.is_number_integer() ||
        sequence.get<std::uint64_t>() > kMaxOrderSequence) {
      return create_field_error(
          "sequence", sequence,
          fmt::format("must be an integer from 0 to {}", kMaxOrderSequence));
    }
    TWINWARP_ASSIGN_OR_RETURN(const std::uint32_t logged_sequence,
                              add_stated_cycle(order, sequence));
    TWINWARP_ASSIGN_OR_RETURN(
        const std::string variant,
        format_attribute(order, "variant", plant_.variants));
    TWINWARP_ASSIGN_OR_RETURN(const std::string color,
                              format_attribute(order, "color", plant_.colors));
    if (const Json due = order.value("due", Json()); !due.is_null()) {
      if (calendar_ == nullptr) calendar_ = &get_main_calendar(plant_);
      TWINWARP_ASSIGN_OR_RETURN(const std::uint32_t seconds,
                                parse_due_seconds(*calendar_, due));
      due_values_[{source, logged_sequence}] =
          fmt::format("{} {:x}{}", id, seconds, has_cycles_ == true ? "S" : "");
    }
    const auto [entry, is_unique] = values_.try_emplace(
        {source, logged_sequence},
        IndexedText{fmt::format("{} {} {}{}", id, variant, color,
                                has_cycles_ == true ? "S" : ""),
                    index});
    if (is_unique) return absl::OkStatus();
    return create_field_error(
        "sequence", sequence,
        fmt::format(
            "is also that of the order \"{}\"",
            entry->second.text.substr(0, entry->second.text.find(' '))));
  }

  std::vector<Reading> take_readings(std::vector<std::uint32_t>* indexes) {
    for (auto first = values_.begin();
         has_cycles_ != true && first != values_.end();) {
      const auto end = values_.lower_bound({first->first.first + 1, 0});
      append_request_extents(std::exchange(first, end), end);
    }
    // Cancellations get sequence numbers that no order of the source has.
    for (std::uint32_t sequence = 0;
         const auto& [source, id] : cancellations_) {
      while (!values_.try_emplace({source, sequence++}, id).second) {
      }
    }
    std::vector<Reading> readings;
    readings.reserve(values_.size() + due_values_.size());
    const auto append_reading = [&](const OrderKey& key, Parameter parameter,
                                    const std::string& text) {
      readings.push_back({time_, get_parameter_sensor(key.first, parameter),
                          key.second, Value::from_string(text)});
      if (indexes != nullptr) indexes->push_back(values_.at(key).index);
    };
    for (const auto& [key, value] : values_)
      append_reading(key, Parameter::kOrder, value.text);
    for (const auto& [key, text] : due_values_)
      append_reading(key, Parameter::kDue, text);
    return readings;
  }

 private:
  // The source and the sequence number.
  using OrderKey = std::pair<ObjectIndex, std::uint32_t>;
  struct IndexedText {
    std::string text;
    std::uint32_t index = 0;
  };

  // Takes the entries of values_ that have one source.
  static void append_request_extents(auto first, auto end) {
    std::vector<std::uint32_t> sequences;
    for (auto entry = first; entry != end; ++entry)
      sequences.push_back(entry->first.second);
    const RequestExtent extent = find_reached_limit(sequences);
    const std::uint32_t limit = extent.limit;
    if (limit == 0) return;
    const auto index = std::ranges::find(kWrappingSequences, limit) -
                       kWrappingSequences.begin();
    // One isolated value may follow the limit.
    if (sequences.back() > limit + kMaxSequenceStep) sequences.pop_back();
    bool wraps = false;
    for (std::uint32_t next_sequence = limit; end != first;) {
      const std::uint32_t sequence = std::min((--end)->first.second, limit);
      wraps |=
          sequences.back() == limit && next_sequence - sequence > limit / 2;
      next_sequence = sequence;
      if (sequence > limit / 2 || (extent.is_limit_isolated && !wraps))
        continue;
      const char wrap_base = extent.is_limit_isolated ? 'E' : 'A';
      end->second.text += static_cast<char>((wraps ? wrap_base : 'a') + index);
    }
  }

  // Returns the Reading::sequence of `order`.
  absl::StatusOr<std::uint32_t> add_stated_cycle(const Json& order,
                                                 std::uint32_t sequence) {
    const Json cycle = order.value("sequence_cycle", Json());
    const bool has_cycle = !cycle.is_null();
    if (std::exchange(has_cycles_, has_cycle) == !has_cycle) {
      return create_field_error(
          "sequence_cycle", cycle,
          "must be given for all orders of a request, or for none");
    }
    if (!has_cycle) return sequence;
    if (!cycle.is_number_integer() ||
        cycle.get<std::uint64_t>() > kMaxStatedCycle ||
        sequence >= kStatedCycleStride) {
      return create_field_error(
          "sequence_cycle", cycle,
          fmt::format(
              "must be an integer from 0 to {}, with a sequence below {}",
              kMaxStatedCycle, kStatedCycleStride));
    }
    return cycle.get<std::uint32_t>() * kStatedCycleStride + sequence;
  }

  absl::StatusOr<ObjectIndex> select_source(const Json& order) const {
    const Json name = order.value("source", Json());
    if (name.is_null()) {
      if (body_sources_.size() == 1) return body_sources_[0];
      return absl::InvalidArgumentError(
          fmt::format("source: is required, because {} sources supply bodies",
                      body_sources_.size()));
    }
    const std::optional<ObjectIndex> source =
        plant_.find_object(get_text(name));
    if (source && plant_.objects[*source].type == ObjectType::kSource) {
      return *source;
    }
    return create_field_error("source", name, "no source has this name");
  }

  // A feeder may have an order for each body.
  absl::StatusOr<std::string> register_id(const Json& order,
                                          ObjectIndex source) {
    const Json value = order.value("id", Json());
    std::string id = get_order_id(order);
    const auto change = parse_order_value(plant_, id);
    if (!change.ok() || !change->is_cancelled) {
      return create_field_error(
          "id", value,
          fmt::format("must be {}, and not of the model's own form P0-17",
                      PartId::kSyntax));
    }
    TWINWARP_RETURN_IF_ERROR(check_listed_id("id", id));
    if (!ids_.emplace(plant_.objects[source].is_feeder ? source : kNoObject, id)
             .second) {
      return create_field_error("id", value,
                                "is also that of an earlier order");
    }
    return id;
  }

  const PlantDefinition& plant_;
  const Time time_;
  std::vector<ObjectIndex> body_sources_;
  std::set<std::pair<ObjectIndex, std::string>> ids_;
  std::map<OrderKey, IndexedText> values_;
  std::map<OrderKey, std::string> due_values_;
  // Whether the orders have a sequence_cycle; empty before the first.
  std::optional<bool> has_cycles_;
  // Null until an order has a due time.
  const Calendar* calendar_ = nullptr;
  std::vector<std::pair<ObjectIndex, IndexedText>> cancellations_;
};

}  // namespace

absl::StatusOr<DueChange> parse_due_value(std::string_view text) {
  const std::pair<std::string, std::string> words =
      absl::StrSplit(convert_to_absl(text), absl::MaxSplits(' ', 1));
  const std::optional<PartId> id = PartId::parse_text(words.first);
  std::uint32_t seconds = 0;
  absl::string_view digits = words.second;
  const bool has_stated_cycle = absl::ConsumeSuffix(&digits, "S");
  if (id && absl::SimpleHexAtoi(digits, &seconds))
    return DueChange{*id, seconds * kSecond, has_stated_cycle};
  return absl::InvalidArgumentError(
      "must be an order ID, followed by its due time in hexadecimal seconds");
}

absl::StatusOr<OrderChange> parse_order_value(const PlantDefinition& plant,
                                              std::string_view text) {
  std::vector<std::string> words = absl::StrSplit(convert_to_absl(text), ' ');
  const std::optional<PartId> id =
      PartId::parse_text(text.substr(0, text.find(' ')));
  OrderChange change = {.id = id.value_or(PartId()),
                        .is_cancelled = words.size() == 1};
  if (words.size() == 3) change.extent = consume_request_extent(words[2]);
  if (id && !id->is_generated() &&
      (change.is_cancelled ||
       (words.size() == 3 &&
        parse_attribute(words[1], plant.variants.size(), change.variant) &&
        parse_attribute(words[2], plant.colors.size(), change.color)))) {
    return change;
  }
  return absl::InvalidArgumentError(
      "must be an order ID, optionally followed by the indexes of a variant "
      "and a color");
}

absl::StatusOr<std::vector<Reading>> convert_orders(
    const PlantDefinition& plant, const Json& orders, Time time,
    std::vector<std::uint32_t>* indexes) {
  if (!orders.is_array() || orders.empty() ||
      orders.size() > kMaxOrdersPerRequest) {
    return absl::InvalidArgumentError(fmt::format(
        "orders: must be an array of 1 to {} orders", kMaxOrdersPerRequest));
  }
  OrderConverter converter(plant, time);
  for (std::size_t index = 0; index < orders.size(); ++index) {
    const Json& order = orders[index];
    const std::string field = fmt::format("orders[{}]", index);
    if (!order.is_object()) {
      return create_field_error(field, order, "must be an object");
    }
    const absl::Status status = converter.add_order(order, index);
    if (status.ok()) continue;
    return absl::InvalidArgumentError(
        fmt::format("{}.{} (order \"{:.40}\")", field,
                    std::string(status.message()), get_order_id(order)));
  }
  return converter.take_readings(indexes);
}

}  // namespace twinwarp::plant
