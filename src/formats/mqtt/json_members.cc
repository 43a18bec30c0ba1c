#include "formats/mqtt/json_members.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "formats/series/influx_series.h"

namespace twinwarp {
namespace {

// Bounds the recursion into nested metadata.
constexpr std::size_t kMaxMetadataPathBytes = 256;

constexpr auto kContainerNames = std::to_array<std::string_view>(
    {"readings", "values", "data", "payload", "messages", "metrics", "fields",
     "d", "vals", "items", "records", "tags"});
constexpr auto kMetadataNames = std::to_array<std::string_view>(
    {"meta", "metadata", "header", "headers", "metadataversion"});
constexpr auto kOtherSubjectPrefixes = std::to_array<std::string_view>(
    {"prev", "last", "old", "next", "limit", "range", "threshold", "setpoint",
     "alarm", "calibration", "config"});

// Whether the user has named a field below `path`.
bool has_declared_child(const FieldOptions& fields, const std::string& path) {
  const auto is_child = [&](const std::string& name) {
    return name.starts_with(path) && name[path.size()] == '.';
  };
  return is_child(fields.time) || is_child(fields.value) ||
         is_child(fields.quality) || std::ranges::any_of(fields.tags, is_child);
}

// Whether a nested object is another sample, or a property of the series.
bool is_other_subject(const std::string& name) {
  // The last update is the one that produced the value.
  if (name == "lastupdate" || name == "lastupdated") return false;
  return std::ranges::any_of(
      kOtherSubjectPrefixes,
      [&](std::string_view prefix) { return name.starts_with(prefix); });
}

class MemberLister {
 public:
  MemberLister(const FieldOptions& fields,
               absl::FunctionRef<bool(const std::string&)> is_known_key)
      : fields_(fields), is_known_key_(is_known_key) {}

  std::vector<JsonMember> list_members(simdjson::dom::object object) {
    for (const auto [key, value] : object) {
      const bool is_value = fields_.find_role(key) == FieldRole::kValue;
      has_value_ |= is_value;
      has_certain_value_ |= is_value && key != "V";
      has_fields_ |= key == "fields";
    }
    add_members(object, "", false);
    // The value's own time, quality or sequence wins over a nested one.
    for (const FieldRole role :
         {FieldRole::kTime, FieldRole::kQuality, FieldRole::kSequence}) {
      if (has_own_member(role)) clear_nested_role(role);
    }
    // Among series, "V" is a voltage and "Q" a reactive power.
    if (!has_value_ || std::ranges::any_of(members_, &JsonMember::is_known)) {
      for (JsonMember& member : members_) {
        if (is_quantity_symbol(member)) member.role = FieldRole::kNone;
      }
    }
    return std::move(members_);
  }

 private:
  bool has_own_member(FieldRole role) const {
    return std::ranges::any_of(members_, [&](const JsonMember& member) {
      // A "status" such as "RUNNING" is no quality.
      return member.role == role && !member.is_metadata &&
             (role != FieldRole::kQuality ||
              fields_.get_quality_codes(member.key)
                  .is_quality(convert_to_text(member.value)));
    });
  }

  void clear_nested_role(FieldRole role) {
    for (JsonMember& member : members_) {
      if (member.is_metadata && member.role == role) {
        member.role = FieldRole::kNone;
      }
    }
  }

  bool is_quantity_symbol(const JsonMember& member) const {
    const bool is_quality =
        member.key == "q" && (has_value_ || !member.value.is_number());
    return member.key.size() == 1 && member.key != "t" && !is_quality &&
           fields_.find_declared_role(member.key) == FieldRole::kNone;
  }

  // `prefix` is the path of `object` and a dot, or empty. Unless
  // `describes_value`, only the members that the user has named have a role.
  void add_members(simdjson::dom::object object, const std::string& prefix,
                   bool is_metadata, bool describes_value = true) {
    for (const auto [key, value] : object) {
      const std::string path = prefix + std::string(key);
      const FieldRole role = fields_.find_declared_role(path);
      if (role != FieldRole::kNone) {
        members_.push_back({path, value, role});
        continue;
      }
      JsonMember member{
          .key = std::string(key), .value = value, .is_metadata = is_metadata};
      member.is_known = !is_metadata && is_known_key_(member.key);
      if (!member.is_known && describes_value) member.role = find_role(member);
      if (member.is_known || member.role != FieldRole::kNone ||
          !add_nested_members(member, path, describes_value)) {
        members_.push_back(std::move(member));
      }
    }
  }

  FieldRole find_role(const JsonMember& member) const {
    if ((has_value_ || member.is_metadata) && is_tool_field(member.key) &&
        (member.value.is_string() || member.value.is_number())) {
      return FieldRole::kDevice;
    }
    const FieldRole role = fields_.find_role(member.key);
    const bool is_of_metadata =
        member.is_metadata &&
        (role == FieldRole::kValue || role == FieldRole::kTag);
    const bool is_group =
        role != FieldRole::kNone && !has_value_ && has_known_child(member);
    const bool holds_robot_series =
        (member.value.is_object() || member.value.is_array() ||
         member.value.is_bool()) &&
        contains_name(kRobotFieldNames, canonicalize_name(member.key));
    return is_of_metadata || is_group || holds_robot_series ? FieldRole::kNone
                                                            : role;
  }

  // An object such as "status" or "machine" may hold series.
  bool has_known_child(const JsonMember& member) const {
    simdjson::dom::object object;
    bool is_known = false;
    if (member.value.get(object) != simdjson::SUCCESS) return false;
    for (const auto [key, value] : object) {
      is_known |= is_known_key_(std::string(key)) ||
                  is_known_key_(fmt::format("{}/{}", member.key, key));
    }
    return is_known;
  }

  // Returns false if `member` is a series or a container of them.
  bool add_nested_members(const JsonMember& member, const std::string& path,
                          bool describes_value) {
    simdjson::dom::object object;
    if (member.value.get(object) != simdjson::SUCCESS ||
        path.size() > kMaxMetadataPathBytes) {
      return false;
    }
    const std::string name = canonicalize_name(member.key);
    if (name == "tags" && has_fields_) {
      add_telegraf_tags(object, path);
      return true;
    }
    const bool is_metadata =
        member.is_metadata || contains_name(kMetadataNames, name) ||
        (has_certain_value_ && (name == "tags" || !is_container_key(name)));
    if (!is_metadata && !has_declared_child(fields_, path)) return false;
    describes_value &= !is_metadata || !is_other_subject(name);
    add_members(object, path + '.', is_metadata, describes_value);
    return true;
  }

  void add_telegraf_tags(simdjson::dom::object tags, const std::string& path) {
    for (const auto [key, value] : tags) {
      FieldRole role =
          fields_.find_declared_role(fmt::format("{}.{}", path, key));
      if (role == FieldRole::kNone &&
          fields_.find_role(key) == FieldRole::kQuality) {
        role = FieldRole::kQuality;
      } else if (role == FieldRole::kNone) {
        role = has_naming_role(key) ? FieldRole::kDevice : FieldRole::kLocation;
      }
      members_.push_back({fmt::format("{}.{}", path, key), value, role});
    }
  }

  const FieldOptions& fields_;
  absl::FunctionRef<bool(const std::string&)> is_known_key_;
  std::vector<JsonMember> members_;
  // Whether the outermost object has a key such as "value".
  bool has_value_ = false;
  // The same without "V", which may be a voltage.
  bool has_certain_value_ = false;
  // Telegraf's JSON has "fields" and "tags".
  bool has_fields_ = false;
};

}  // namespace

std::string convert_to_text(simdjson::dom::element element) {
  if (element.is_string()) {
    return std::string(element.get_string().value_unsafe());
  }
  if (element.type() == simdjson::dom::element_type::DOUBLE) {
    return fmt::format("{}", element.get_double().value_unsafe());
  }
  return element.is_null() ? "" : simdjson::minify(element);
}

bool is_container_key(std::string_view key) {
  return contains_name(kContainerNames, canonicalize_name(key));
}

std::vector<JsonMember> list_json_members(
    simdjson::dom::object object, const FieldOptions& fields,
    absl::FunctionRef<bool(const std::string& key)> is_known_key) {
  return MemberLister(fields, is_known_key).list_members(object);
}

}  // namespace twinwarp
