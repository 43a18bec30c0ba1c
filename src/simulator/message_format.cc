#include "simulator/message_format.h"

#include <fmt/format.h>
#include <google/protobuf/empty.pb.h>
#include <google/protobuf/text_format.h>

#include <map>
#include <memory>
#include <regex>

#include "rpc/envelope.pb.h"
#include "rpc/messenger.h"
#include "simulator/environment.h"

namespace twinwarp::simulator {
namespace {

namespace protobuf = google::protobuf;

using Prototypes = std::map<std::uint32_t, const protobuf::Message*>;

Prototypes list_prototypes() {
  Prototypes prototypes;
  for (const char* name :
       {"cluster/control.proto", "rpc/envelope.proto",
        "consensus/register.proto", "replication/replication.proto",
        "ingest/ingest.proto", "twin/twin.proto", "scenario/scenario.proto"}) {
    const protobuf::FileDescriptor* const file =
        protobuf::DescriptorPool::generated_pool()->FindFileByName(name);
    for (int index = 0; file != nullptr && index < file->message_type_count();
         ++index) {
      const protobuf::Descriptor* const type = file->message_type(index);
      prototypes[Messenger::hash_type_name(type->full_name())] =
          protobuf::MessageFactory::generated_factory()->GetPrototype(type);
    }
  }
  return prototypes;
}

// Replaces each decimal or hexadecimal timestamp with its offset.
std::string format_timestamps(std::string text) {
  static const std::regex kTimestamp(
      R"(\b(1800000\d{12}|0x18fa[0-9a-f]{12})\b)");
  std::string result;
  for (std::smatch match; std::regex_search(text, match, kTimestamp);
       text = match.suffix()) {
    result += match.prefix();
    result += format_offset(std::stoll(match.str(), nullptr, 0));
  }
  return result + text;
}

// A `max_string_size` of 0 truncates nothing.
std::string format_body(const protobuf::Message& body,
                        std::int64_t max_string_size) {
  protobuf::TextFormat::Printer printer;
  printer.SetSingleLineMode(true);
  printer.SetUseShortRepeatedPrimitives(true);
  printer.SetTruncateStringFieldLongerThan(max_string_size);
  std::string text;
  printer.PrintToString(body, &text);
  return format_timestamps(std::move(text));
}

std::string format_frame(const pb::Frame& frame) {
  constexpr std::int64_t kMaxStringSize = 40;
  static const Prototypes kPrototypes = list_prototypes();
  const std::string call =
      frame.call_id() == 0 ? "" : fmt::format("#{}", frame.call_id() % 10000);
  if (frame.error_code() != 0) {
    return fmt::format("Error{}({})", call, frame.body());
  }
  // A reply does not name its type, so its fields are printed by number.
  const auto prototype = kPrototypes.find(frame.type());
  const bool is_known = prototype != kPrototypes.end();
  const std::unique_ptr<protobuf::Message> body(
      is_known ? prototype->second->New() : new protobuf::Empty());
  body->ParseFromString(frame.body());
  return fmt::format("{}{}({})",
                     is_known ? body->GetDescriptor()->name() : "Reply", call,
                     format_body(*body, kMaxStringSize));
}

}  // namespace

std::vector<std::string> format_message(std::string_view message) {
  const auto envelope = parse_message<pb::Envelope>(message);
  std::vector<std::string> lines;
  for (const pb::Frame& frame : envelope.frames()) {
    lines.push_back(format_frame(frame));
  }
  return lines;
}

std::string format_status(pb::ClusterStatus status) {
  std::string members;
  for (const pb::Member& member : status.configuration().members()) {
    if (member.state() == pb::Member::ACTIVE) continue;
    members += fmt::format(" {}={}", member.index(),
                           pb::Member::State_Name(member.state()));
  }
  status.mutable_configuration()->clear_members();
  status.mutable_configuration()->clear_lps();
  return format_body(status, 0) + members;
}

void visit_message_types(
    std::string_view message,
    absl::FunctionRef<void(std::uint32_t type, std::size_t size)> visit) {
  const auto envelope = parse_message<pb::Envelope>(message);
  for (const pb::Frame& frame : envelope.frames()) {
    visit(frame.type(), frame.body().size());
  }
}

}  // namespace twinwarp::simulator
