#include "formats/line_protocol/line_protocol_decoder.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "absl/container/flat_hash_set.h"
#include "base/status.h"
#include "formats/line_protocol/line_protocol.h"
#include "formats/parse_number.h"
#include "plant/definition/sensors.h"

namespace twinwarp {
namespace {

using Field = InfluxPoint::Field;

// Lines of this measurement carry no reading, only the sender's clock.
constexpr std::string_view kHeartbeatMeasurement = "twinwarp_heartbeat";
// Each field repeats the tags in its name, so this bounds the work for a line.
constexpr std::size_t kMaxSeriesKeyBytes = 1024;
constexpr std::size_t kMaxTagCount = 32;
// A name has up to 35 copies of the series key, so those of further fields are
// built twice instead of being kept.
constexpr std::size_t kMaxKeptNameCount = 256;
// A field of 4 bytes can have a message of 1,000, so later ones are truncated.
constexpr std::size_t kMaxFullMessageCount = 10'000;
constexpr std::size_t kMaxTruncatedMessageBytes = 100;

constexpr std::size_t kMaxReservedPointCount = 10'000;

constexpr auto kTrueLiterals =
    std::to_array<std::string_view>({"t", "T", "true", "True", "TRUE"});
constexpr auto kFalseLiterals =
    std::to_array<std::string_view>({"f", "F", "false", "False", "FALSE"});

absl::StatusOr<RawValue> parse_field_value(std::string_view text,
                                           bool is_string) {
  if (is_string) return RawValue(text);
  const std::string_view digits = text.substr(0, text.size() - 1);
  if (text.ends_with('i')) {
    const auto integer = parse_exact_number<std::int64_t>(digits);
    if (integer) return RawValue(*integer);
  } else if (text.ends_with('u')) {
    const auto integer = parse_exact_number<std::uint64_t>(digits);
    if (integer) return RawValue(*integer);
  } else if (const auto number = parse_exact_number<double>(text);
             number && std::isfinite(*number)) {
    return RawValue(Value::from_number(*number));
  } else if (contains_name(kTrueLiterals, text)) {
    return RawValue(Value::from_boolean(true));
  } else if (contains_name(kFalseLiterals, text)) {
    return RawValue(Value::from_boolean(false));
  }
  return absl::InvalidArgumentError(fmt::format(
      "value={:.60} must be a finite number, an integer such as 1i, a boolean "
      "or a quoted string",
      text));
}

// Returns the text of `field` without the syntax of its type.
std::string_view get_plain_text(const Field& field) {
  std::string_view text = field.text;
  if (field.is_string) return text;
  if (contains_name(kTrueLiterals, text)) return "true";
  if (contains_name(kFalseLiterals, text)) return "false";
  if (text.ends_with('i') || text.ends_with('u')) text.remove_suffix(1);
  return text;
}

// The time and the full tag of each sensor's last value in a request.
using LastPoints =
    absl::flat_hash_map<SensorIndex, std::pair<Time, std::string>>;

bool exceeds_item_count(const ReadingBatch& batch, std::size_t max_count) {
  return batch.entries.size() + batch.refusals.size() > max_count;
}

void truncate_last_message(ReadingBatch& batch) {
  if (batch.refusals.size() <= kMaxFullMessageCount) return;
  std::string& message = batch.refusals.back().message;
  if (message.size() <= kMaxTruncatedMessageBytes) return;
  message.replace(kMaxTruncatedMessageBytes - 3, std::string::npos, "...");
  message.shrink_to_fit();
}

// Converts the fields of one line.
class PointDecoder {
 public:
  PointDecoder(InfluxPoint& point, const LineProtocolOptions& options,
               BatchBuilder& builder, LastPoints& last_points)
      : point_(point),
        options_(options.fields),
        context_monitor_(options.context_monitor),
        builder_(builder),
        last_points_(last_points) {}

  // `sample` has the line's time. Stops once the batch exceeds
  // `max_item_count`.
  void decode_point(const absl::StatusOr<Sample>& sample,
                    std::size_t max_item_count) {
    std::erase_if(point_.series.tags, [this](const auto& tag) {
      return consume_metadata(tag.first, tag.second);
    });
    const InfluxFieldNamer namer(point_.series,
                                 builder_.get_resolver().has_tag_map());
    for (const Field& field : point_.fields) {
      classify_field(field, namer.get_field_name(field.key));
    }
    for (std::size_t index = 0; index < values_.size(); ++index) {
      const Field& field = *values_[index];
      add_value(field,
                index < names_.size() ? std::move(names_[index])
                                      : namer.get_field_name(field.key),
                sample);
      truncate_last_message(builder_.get_batch());
      if (exceeds_item_count(builder_.get_batch(), max_item_count)) return;
    }
    if (has_value_field_ || !has_quality_) return;
    // Telegraf omits the field of a node that has never had a good value.
    const SeriesName name = namer.get_field_name("value");
    if (is_good_.value_or(true) ||
        !builder_.get_resolver().is_known_series(name)) {
      return builder_.add_invalid(fmt::format(
          "tag=\"{:.300}\": the line has a quality but no value; with the tag "
          "sensor=NAME, a bad quality is stored",
          namer.get_key()));
    }
    add_value({}, name, sample);
  }

  // Returns nothing unless `line` is the decoded one, and each of its values
  // has become a reading of good quality.
  KnownFields take_known_fields(const SplitLine& line) {
    const auto is_equal = [](const auto& left, const auto& right) {
      return left.text == right.text && left.is_string == right.is_string;
    };
    if (values_.empty() || good_values_.size() != values_.size() ||
        !std::ranges::equal(line.fields, point_.fields, is_equal)) {
      return {};
    }
    KnownFields fields(point_.fields.size());
    for (std::size_t index = 0; index < fields.size(); ++index)
      fields[index].text = point_.fields[index].text;
    for (std::size_t index = 0; index < values_.size(); ++index)
      fields[values_[index] - point_.fields.data()] =
          std::move(good_values_[index]);
    return fields;
  }

 private:
  // Returns the key of the field that a quality with `subject` describes.
  std::optional<std::string_view> find_described_field(
      std::optional<std::string_view> subject) {
    if (!subject) return std::nullopt;
    if (keys_.is_empty()) {
      for (const Field& field : point_.fields) keys_.add_name(field.key);
    }
    return keys_.find_name(*subject);
  }

  // Returns whether `key` is ignored or is the quality.
  bool consume_metadata(const std::string& key, std::string_view text) {
    // A field such as "Q" is more often a physical quantity.
    const FieldRole role = key.size() > 1 ? options_.find_role(key)
                                          : options_.find_declared_role(key);
    if (role == FieldRole::kQuality) {
      has_quality_ |= apply_quality(key, text, is_good_);
    } else if (role == FieldRole::kIgnored) {
      builder_.add_ignored("unused field " + key);
    }
    return role == FieldRole::kQuality || role == FieldRole::kIgnored;
  }

  // Returns false, and counts the field as ignored, if it holds no quality.
  bool apply_quality(const std::string& key, std::string_view text,
                     absl::StatusOr<bool>& is_good) {
    QualityCodes codes = options_.get_quality_codes(key);
    if (!has_oee_figures_)
      has_oee_figures_ = has_oee_figures(point_.fields, &Field::key);
    codes.is_beside_oee = *has_oee_figures_;
    if (!codes.is_quality(text)) {
      builder_.add_ignored("unused field " + key);
      return false;
    }
    if (is_good.value_or(false)) is_good = parse_is_good_quality(text, codes);
    return true;
  }

  void classify_field(const Field& field, SeriesName name) {
    const std::string_view text = get_plain_text(field);
    if (options_.find_declared_role(field.key) != FieldRole::kNone ||
        (field.key != "value" &&
         !builder_.get_resolver().is_known_series(name))) {
      if (consume_metadata(field.key, text)) return;
      // Telegraf's OPC UA inputs add this field on request.
      if (field.key == "DataType") {
        return builder_.add_ignored("unused field DataType");
      }
      if (const auto subject =
              find_described_field(find_quality_subject(field.key))) {
        apply_quality(field.key, text,
                      field_qualities_.try_emplace(std::string(*subject), true)
                          .first->second);
        return;
      }
    }
    has_value_field_ = true;
    values_.push_back(&field);
    if (names_.size() < kMaxKeptNameCount) names_.push_back(std::move(name));
  }

  absl::StatusOr<Sample> complete_sample(const Field& field,
                                         absl::StatusOr<Sample> sample) const {
    TWINWARP_RETURN_IF_ERROR(sample.status());
    TWINWARP_ASSIGN_OR_RETURN(sample->is_good, absl::StatusOr<bool>(is_good_));
    if (const auto entry = field_qualities_.find(field.key);
        sample->is_good && entry != field_qualities_.end()) {
      TWINWARP_ASSIGN_OR_RETURN(sample->is_good,
                                absl::StatusOr<bool>(entry->second));
    }
    if (sample->is_good) {
      TWINWARP_ASSIGN_OR_RETURN(sample->value,
                                parse_field_value(field.text, field.is_string));
    }
    return sample;
  }

  void add_value(const Field& field, const SeriesName& name,
                 const absl::StatusOr<Sample>& sample) {
    const std::optional<SensorIndex> sensor = builder_.accept_series(name);
    if (!sensor) return;
    if (sample.ok()) {
      // A tag that has two values at one instant is no context.
      auto& [time, tag] = last_points_[*sensor];
      const bool has_other_context =
          tag != name.tag &&
          !builder_.get_resolver().is_mapped_series({.tag = name.tag});
      if (time == sample->time && !tag.empty() && has_other_context) {
        builder_.accept_resolution(create_conflict_resolution(
            name, plant::get_sensor_name(builder_.get_plant(), *sensor), tag));
        return;
      }
      if (has_other_context && context_monitor_ != nullptr) {
        context_monitor_->record_context(builder_.get_plant(), *sensor,
                                         list_context_tags(point_.series));
      }
      time = sample->time;
      tag = name.tag;
    }
    const absl::StatusOr<Sample> completed = complete_sample(field, sample);
    if (builder_.add_sample(*sensor, completed) && completed->is_good &&
        good_values_.size() < kMaxKeptNameCount) {
      good_values_.push_back({sensor, name.tag});
    }
  }

  InfluxPoint& point_;
  const FieldOptions& options_;
  ContextMonitor* context_monitor_;
  BatchBuilder& builder_;
  LastPoints& last_points_;
  std::vector<const Field*> values_;
  // Of the first entries of values_.
  std::vector<SeriesName> names_;
  KnownFields good_values_;
  // Filled on demand.
  SubjectIndex keys_;
  std::optional<bool> has_oee_figures_;
  absl::StatusOr<bool> is_good_ = true;
  absl::flat_hash_map<std::string, absl::StatusOr<bool>> field_qualities_;
  bool has_quality_ = false;
  bool has_value_field_ = false;
};

absl::StatusOr<Sample> create_sample(std::optional<std::int64_t> timestamp,
                                     std::uint32_t line_index,
                                     const LineProtocolOptions& options) {
  // Lines without a timestamp share one, and none of them is a repeat.
  Sample sample{.time = options.arrival_time, .sequence = line_index};
  if (!timestamp) return sample;
  sample.sequence.reset();
  if (__builtin_mul_overflow(*timestamp, options.precision, &sample.time)) {
    return absl::InvalidArgumentError(
        fmt::format("timestamp={} is out of range for a precision of {}",
                    *timestamp, format_duration(options.precision)));
  }
  return sample;
}

bool has_newest_revision(const BatchBuilder& builder, Time time) {
  return builder.get_plant().find_revision(time) ==
         builder.get_plant().revision;
}

// Does what a PointDecoder would, or returns false and changes nothing.
bool decode_known_line(const SplitLine& line, std::uint32_t line_index,
                       const LineProtocolOptions& options,
                       BatchBuilder& builder, LastPoints& last_points) {
  const KnownFields* const fields = options.known_lines->find_fields(line.key);
  if (fields == nullptr) return false;
  const auto timestamp = parse_exact_number<std::int64_t>(line.timestamp);
  absl::StatusOr<Sample> sample = create_sample(timestamp, line_index, options);
  if ((!timestamp && !line.timestamp.empty()) || !sample.ok() ||
      !has_newest_revision(builder, sample->time)) {
    return false;
  }
  for (std::size_t index = 0; index < fields->size(); ++index) {
    const auto& [sensor, text] = (*fields)[index];
    if (!sensor) {
      if (text != line.fields[index].text) return false;
    } else if (const auto last = last_points.find(*sensor);
               last != last_points.end() && last->second.second != text) {
      return false;
    }
  }
  builder.select_time(sample->time);
  for (std::size_t index = 0; index < fields->size(); ++index) {
    const auto& [sensor, tag] = (*fields)[index];
    if (!sensor) continue;
    auto& [last_time, last_tag] = last_points[*sensor];
    last_time = sample->time;
    last_tag = tag;
    const auto [text, is_string] = line.fields[index];
    if (auto value = parse_field_value(text, is_string); value.ok()) {
      sample->value = *std::move(value);
      builder.add_sample(*sensor, sample);
    } else {
      builder.add_sample(*sensor, value.status());
    }
    truncate_last_message(builder.get_batch());
  }
  return true;
}

absl::Status check_series_size(const InfluxSeries& series) {
  std::size_t size = series.measurement.size();
  for (const auto& [key, value] : series.tags)
    size += key.size() + value.size();
  if (size <= kMaxSeriesKeyBytes && series.tags.size() <= kMaxTagCount) {
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "the measurement and {} tags have {} bytes; the limits are {} tags and "
      "{} bytes",
      series.tags.size(), size, kMaxTagCount, kMaxSeriesKeyBytes));
}

}  // namespace

absl::StatusOr<DecodedLines> decode_line_protocol(
    std::string_view text, SeriesResolver resolver,
    const LineProtocolOptions& options) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  BatchBuilder builder(resolver, {.numbers = NumberFormat(".")});
  builder.set_assigns_sequences(false);
  ReadingBatch& batch = builder.get_batch();
  std::optional<Time> heartbeat_time;
  // Most requests have one line for each sensor.
  LastPoints last_points(std::min<std::size_t>(std::ranges::count(text, '\n'),
                                               kMaxReservedPointCount));
  KnownLines::Lines new_lines;
  SplitLine split;
  for (std::uint32_t index = 0;
       !text.empty() && !exceeds_item_count(batch, options.max_item_count);
       ++index) {
    builder.set_index(index);
    const bool is_split =
        options.known_lines && split.split_line(text, options.key_prefix);
    if (is_split &&
        decode_known_line(split, index, options, builder, last_points)) {
      text.remove_prefix(split.size);
      continue;
    }
    auto line = consume_point(text);
    if (line.ok() && !*line) continue;
    const absl::Status status =
        line.ok() ? check_series_size((*line)->series) : line.status();
    if (!status.ok()) {
      builder.add_invalid(std::string(status.message()));
      continue;
    }
    const auto sample = create_sample((*line)->timestamp, index, options);
    if (sample.ok() && (*line)->series.measurement == kHeartbeatMeasurement) {
      heartbeat_time = std::max(heartbeat_time, std::optional(sample->time));
      continue;
    }
    if (sample.ok()) resolver.select_time(sample->time);
    const std::uint64_t ignored_count = batch.ignored.get_total_count();
    PointDecoder decoder(**line, options, builder, last_points);
    decoder.decode_point(sample, options.max_item_count);
    if (is_split && sample.ok() && has_newest_revision(builder, sample->time) &&
        batch.ignored.get_total_count() == ignored_count &&
        new_lines.size() < kMaxReservedPointCount) {
      if (KnownFields fields = decoder.take_known_fields(split);
          !fields.empty())
        new_lines.emplace_back(split.key, std::move(fields));
    }
  }
  if (exceeds_item_count(batch, options.max_item_count)) {
    return absl::ResourceExhaustedError(fmt::format(
        "body exceeds the limit of {} readings", options.max_item_count));
  }
  return DecodedLines{std::move(batch), heartbeat_time, std::move(new_lines)};
}

}  // namespace twinwarp
