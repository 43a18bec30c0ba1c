#include "model/revision/link_migration.h"

#include <algorithm>
#include <utility>

#include "plant/state/held_parts.h"

namespace twinwarp::plant {
namespace {

// What becomes of a former link.
struct LinkMapping {
  // The index of the link to the same peer, or kNoIndex.
  std::uint16_t index = kNoIndex;
  bool keeps_credits = false;
};
using LinkMappings = absl::InlinedVector<LinkMapping, 4>;

// Gives each record the key map_key(key, record), or erases it for kNoIndex.
template <typename Record, typename Function>
void map_record_keys(Step& step, Function map_key) {
  std::vector<std::pair<std::uint32_t, Record>> records;
  bool has_changed = false;
  step.get_view().visit_records<Record>(
      [&](std::uint32_t key, const Record& record) {
        has_changed |=
            records.emplace_back(map_key(key, record), record).first != key;
      });
  if (!has_changed) return;
  step.erase_all_records<Record>();
  for (const auto& [key, record] : records) {
    if (key != kNoIndex) step.append_record(record, key);
  }
}

class LinkMigration {
 public:
  LinkMigration(const PlantDefinition& former_plant,
                const ObjectDefinition& former, Step& step)
      : former_plant_(former_plant),
        former_(former),
        step_(step),
        object_(step.get_plant().objects[step.get_index()]) {
    for (const Link& link : former.outputs) {
      outputs_.push_back(map_link(link, object_.outputs, link.peer));
    }
    for (const Link& link : former.inputs) {
      inputs_.push_back(map_link(link, object_.inputs, step.get_index()));
    }
  }

  std::vector<Slot> migrate_object(std::vector<Event>& events) {
    const std::vector<OutputState> outputs = migrate_outputs();
    step_.replace_link_states(outputs, migrate_inputs());
    migrate_records();
    for (Event event : std::exchange(events, {})) {
      if (migrate_event(event)) events.push_back(event);
    }
    restore_transfer_credits(events);
    return std::move(components_);
  }

 private:
  LinkMapping map_link(const Link& former, const Links& links,
                       ObjectIndex receiver) const {
    const auto link = std::ranges::find(links, former.peer, &Link::peer);
    if (link == links.end()) return {};
    const ObjectDefinition& former_receiver = former_plant_.objects[receiver];
    return {
        static_cast<std::uint16_t>(link - links.begin()),
        link->credit_mode == former.credit_mode &&
            (link->delay > 0) == (former.delay > 0) &&
            former_receiver.type == step_.get_plant().objects[receiver].type &&
            (link->delay > 0 ||
             get_capacity(receiver) >= former_receiver.parameters.capacity)};
  }

  std::uint32_t get_capacity(ObjectIndex object) const {
    return step_.get_plant().objects[object].parameters.capacity;
  }

  // The sender withholds all credits until such a transfer has reported how
  // many fit.
  bool is_resized_transfer(const Link& link, ObjectIndex receiver) const {
    return link.delay > 0 &&
           get_capacity(receiver) !=
               former_plant_.objects[receiver].parameters.capacity;
  }

  // The first credits of a new transfer would take its travel time.
  std::uint32_t count_first_credits(const Link& link,
                                    ObjectIndex receiver) const {
    const bool is_new =
        receiver >= former_plant_.objects.size() ||
        former_plant_.objects[receiver].type == ObjectType::kRemoved;
    return is_new && link.delay > 0
               ? std::min(get_capacity(receiver), kMaxGrantSize)
               : 0;
  }

  // A transfer that has lost its credits, as with a new predecessor, grants its
  // free slots without delay. They are suspended until it reports its status.
  void restore_transfer_credits(const std::vector<Event>& events) {
    if (object_.type != ObjectType::kTransfer) return;
    const Link& link = object_.inputs[0];
    if (count_first_credits(link, step_.get_index()) > 0 ||
        std::ranges::any_of(inputs_, &LinkMapping::keeps_credits))
      return;
    // Each part in transit gets a credit too.
    const std::int64_t free_count =
        std::min<std::int64_t>(
            std::int64_t{step_.get_capacity()} - step_.get_core().part_count,
            kMaxGrantSize) -
        std::ranges::count_if(events, [](const Event& event) {
          return find_part_in_transit(event).has_value();
        });
    if (free_count <= 0) return;
    const auto count = static_cast<std::uint32_t>(free_count);
    step_.get_input(0).is_suspended = true;
    step_.get_input(0).granted_count = count;
    step_.get_core().granted_count = count;
    step_.send_message(link.peer, 0,
                       {.kind = MessageKind::kTransferStatus,
                        .flag = true,
                        .link = link.peer_link});
    step_.send_message(link.peer, 0,
                       {.kind = MessageKind::kCredit,
                        .link = link.peer_link,
                        .number = count});
  }

  std::vector<OutputState> migrate_outputs() {
    std::vector<OutputState> states;
    for (const Link& link : object_.outputs) {
      states.push_back({.credit_count = count_first_credits(link, link.peer)});
    }
    for (std::size_t output = 0; output < outputs_.size(); ++output) {
      const OutputState state = step_.get_output(output);
      const auto [index, keeps_credits] = outputs_[output];
      if (index != kNoIndex) {
        states[index] = keeps_credits ? state : OutputState{state.sent_count};
        const Link& link = object_.outputs[index];
        if (keeps_credits && is_resized_transfer(link, link.peer))
          states[index].withheld_count = kMaxGrantSize;
      } else {
        step_.upsert_record<FormerOutputsRecord>().sent_count +=
            state.sent_count;
      }
    }
    return states;
  }

  std::vector<InputState> migrate_inputs() {
    std::vector<InputState> states;
    for (const Link& link : object_.inputs) {
      states.push_back({count_first_credits(link, step_.get_index())});
    }
    for (std::size_t input = 0; input < inputs_.size(); ++input) {
      if (!inputs_[input].keeps_credits) continue;
      states[inputs_[input].index] = step_.get_input(input);
    }
    if (inputs_.empty() || !inputs_[0].keeps_credits) {
      step_.erase_all_records<WithheldCreditsRecord>();
    } else if (is_resized_transfer(former_.inputs[0], step_.get_index())) {
      step_.upsert_record<WithheldCreditsRecord>().count = kMaxGrantSize;
    }
    step_.get_core().granted_count = 0;
    for (std::size_t input = 0; input < states.size(); ++input) {
      if (is_component_link(input)) continue;
      step_.get_core().granted_count += states[input].granted_count;
    }
    return states;
  }

  bool is_component_link(std::size_t input) const {
    return input != kNoIndex &&
           object_.inputs[input].credit_mode == CreditMode::kComponent;
  }

  void migrate_records() {
    const auto map_component = [&](std::uint32_t input, const auto&) {
      const std::uint16_t index = inputs_[input].index;
      return is_component_link(index) ? index : kNoIndex;
    };
    step_.get_view().visit_records<ComponentRecord>(
        [&](std::uint32_t input, const ComponentRecord& record) {
          if (map_component(input, record) != kNoIndex) return;
          components_.push_back(record.slot);
        });
    map_record_keys<ComponentRecord>(step_, map_component);
    map_record_keys<ComponentDebtRecord>(step_, map_component);
    const auto map_output = [&](std::uint32_t output, const auto&) {
      return outputs_[output].index;
    };
    map_record_keys<ClosedOutputRecord>(step_, map_output);
    map_record_keys<WithdrawnJobsRecord>(step_, map_output);
    step_.erase_records<ClosedGateRecord>(
        [&](auto, const ClosedGateRecord& record) {
          return record.output != kNoIndex &&
                 outputs_[record.output].index == kNoIndex;
        });
    step_.get_view().visit_records<ClosedGateRecord>(
        [&](auto, const ClosedGateRecord& record) {
          if (record.output == kNoIndex) return;
          step_.modify_record(&record).output = outputs_[record.output].index;
        });
  }

  // Returns whether `event` stays pending.
  bool migrate_event(Event& event) {
    auto message = event.payload.decode<Message>();
    const auto map_message = [&](const LinkMappings& mappings) {
      const LinkMapping mapping = mappings[message.link];
      message.link = mapping.keeps_credits ? mapping.index : kNoIndex;
      event.payload = Payload::encode(message);
      return mapping.keeps_credits;
    };
    switch (message.kind) {
      case MessageKind::kPart: {
        const CreditMode mode = former_.inputs[message.link].credit_mode;
        if (map_message(inputs_) || mode != CreditMode::kComponent) return true;
        components_.push_back({.part = message.part});
        return false;
      }
      case MessageKind::kRequest:
      case MessageKind::kRelease:
        return map_message(inputs_);
      case MessageKind::kCredit:
      case MessageKind::kBusy:
      case MessageKind::kRevoke:
      case MessageKind::kExpedite:
        return map_message(outputs_);
      case MessageKind::kOutputStatus:
        message.link = outputs_[message.link].index;
        event.payload = Payload::encode(message);
        return message.link != kNoIndex;
      // Every search starts again, because its path may no longer exist.
      case MessageKind::kUpstreamSearch:
        if (!message.flag) return false;
        message = {
            .kind = MessageKind::kCredit, .link = message.link, .number = 1};
        return map_message(outputs_);
      case MessageKind::kDownstreamSearch:
      case MessageKind::kSearchReply:
      case MessageKind::kLookup:
        return false;
      default:
        return true;
    }
  }

  const PlantDefinition& former_plant_;
  const ObjectDefinition& former_;
  Step& step_;
  const ObjectDefinition& object_;
  // By the former index.
  LinkMappings outputs_;
  LinkMappings inputs_;
  std::vector<Slot> components_;
};

}  // namespace

std::vector<Slot> migrate_links(const PlantDefinition& former_plant,
                                const ObjectDefinition& former, Step& step,
                                std::vector<Event>& events) {
  return LinkMigration(former_plant, former, step).migrate_object(events);
}

}  // namespace twinwarp::plant
