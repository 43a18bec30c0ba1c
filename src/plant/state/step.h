#pragma once

#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <utility>

#include "kernel/event_context.h"
#include "plant/definition/random.h"
#include "plant/model/plant_model.h"
#include "plant/state/current_object.h"
#include "plant/state/message.h"
#include "plant/state/records.h"

namespace twinwarp::plant {

// For BasicStep.
void grow_ring(EventContext& context);
void insert_state_bytes(EventContext& context, std::size_t offset,
                        std::size_t size);
void erase_state_bytes(EventContext& context, std::size_t offset,
                       std::size_t size);

// One object during one event: its state and its means to send. Adding or
// erasing a record and appending a slot may move the state, which invalidates
// every reference into it. Context is EventContext or EventLoop.
template <Profile kProfile, typename Context>
class BasicStep {
 public:
  // Whether the object may be tracked or have any condition.
  static constexpr bool kIsGeneral = kProfile == Profile::kGeneral;
  static constexpr bool kHasSpecialRules = kProfile >= Profile::kUndisturbed;
  static constexpr bool kIsLinear = kProfile <= Profile::kLinearQueue;
  static constexpr bool kHasOneSlot = kProfile == Profile::kLinearStation;

  // Requires: the state holds at least the Core and the link states. Nearly
  // every event writes those, so they are declared as modified together.
  BasicStep(const PlantModel& model, Context& context)
      : model_(model), context_(context), state_(context.get_state()) {
    context.declare_modified(get_data(), get_ring_offset());
  }

  const PlantDefinition& get_plant() const { return model_.get_definition(); }
  ObjectIndex get_index() const { return context_.get_object(); }
  Time get_time() const { return context_.get_time(); }
  // The number of zero-delay events that led to this one.
  std::uint32_t get_depth() const { return context_.get_depth(); }
  // The number of events that this object has sent in this instant.
  std::uint32_t get_send_count() const { return context_.get_send_count(); }
  bool is_live() const { return model_.get_mode() == Mode::kLive; }

  std::uint64_t draw_bits(Purpose purpose, std::uint64_t counter) const {
    return draw_shared_bits(get_index(), purpose, counter);
  }
  // Returns the same bits in all objects that name `owner`.
  std::uint64_t draw_shared_bits(ObjectIndex owner, Purpose purpose,
                                 std::uint64_t counter) const {
    return draw_random_bits(model_.get_seed(), owner, purpose, counter);
  }
  Duration draw_duration(Distribution distribution, Purpose purpose,
                         std::uint64_t counter) const {
    return distribution.kind == Distribution::Kind::kConstant
               ? distribution.mean
               : Distribution(distribution)
                     .draw_random_sample(draw_bits(purpose, counter));
  }

  StateView get_view() const { return StateView(state_.get_bytes()); }
  Core& get_core() { return *reinterpret_cast<Core*>(get_data()); }
  OutputState& get_output(std::size_t output) {
    return reinterpret_cast<OutputState*>(get_data() + sizeof(Core))[output];
  }
  std::size_t get_input_count() const {
    return kIsLinear ? 1 : get_view().get_core().input_count;
  }
  InputState& get_input(std::size_t input) {
    return reinterpret_cast<InputState*>(
        get_data() + get_layout().get_inputs_offset())[input];
  }
  void set_condition(Condition condition, bool is_set) {
    std::uint8_t& conditions = get_core().conditions;
    conditions = is_set ? conditions | condition : conditions & ~condition;
  }
  void set_tracking_flag(TrackingFlag flag, bool is_set) {
    std::uint16_t& flags = get_core().tracking_flags;
    flags = is_set ? flags | flag : flags & ~flag;
  }

  const Slot& get_slot(std::uint32_t position) const {
    const Core& core = get_view().get_core();
    return get_ring_slot(position == 0 ? core.first_slot
                                       : core.get_slot_index(position));
  }
  Slot& modify_slot(std::uint32_t position) {
    if (kIsGeneral) {
      return context_.template modify_state<Slot>(
          get_core().get_slot_offset(position));
    }
    return modify_field(get_slot(position));
  }
  // Returns the new last slot, which the caller fills.
  Slot& append_slot() {
    if (kHasSpecialRules && get_core().part_count == get_core().slot_count) {
      grow_ring(context_);
    }
    Core& core = get_core();
    return modify_field(get_ring_slot(core.get_slot_index(core.part_count++)));
  }
  Slot remove_slot(std::uint32_t position) {
    const Slot removed = get_slot(position);
    for (; position > 0; --position) {
      modify_slot(position) = get_slot(position - 1);
    }
    modify_slot(0) = kEmptySlot;
    Core& core = get_core();
    --core.part_count;
    if (!kHasOneSlot) core.first_slot = core.get_slot_index(1);
    return removed;
  }
  // Unlike remove_slot, this takes constant time.
  Slot remove_last_slot() {
    return std::exchange(modify_slot(--get_core().part_count), kEmptySlot);
  }

  template <typename Record>
  Record& append_record(const Record& record, std::uint32_t key = 0) {
    static_assert(sizeof(Record) % 8 == 0);
    const Record copy = record;
    return context_.template modify_state<Record>(append_record_bytes(
               {Record::kKind, sizeof(Record), key})) = copy;
  }
  // Appends one record of `count` elements, whose bytes are zero. Its key is
  // `count`. Requires: their size fits RecordHeader::size.
  template <typename Element>
  void append_array_record(std::uint32_t count) {
    static_assert(sizeof(Element) % 8 == 0);
    append_record_bytes({Element::kKind,
                         static_cast<std::uint16_t>(count * sizeof(Element)),
                         count});
  }
  // `record` is a result of a search in get_view().
  template <typename Record>
  Record& modify_record(const Record* record) {
    return context_.template modify_state<Record>(
        get_view().get_offset(record));
  }
  template <typename Record>
  void erase_record(const Record* record) {
    erase_record_at(get_view().get_offset(record));
  }
  // `offset` is that of the record's contents.
  void erase_record_at(std::size_t offset) {
    erase_record_range(offset, offset);
  }
  // Erases the records at these two offsets, and those between them.
  void erase_record_range(std::size_t first_offset, std::size_t last_offset) {
    const auto header = context_.template read_state<RecordHeader>(
        last_offset - sizeof(RecordHeader));
    erase_state_bytes(
        context_, first_offset - sizeof(header),
        last_offset - first_offset + sizeof(header) + header.size);
  }
  // Erases the records for which is_match(key, record) holds.
  template <typename Record, typename Predicate>
  void erase_records(Predicate is_match) {
    while (const Record* const record =
               get_view().template search_records<Record>(is_match)) {
      erase_record(record);
    }
  }
  template <typename Record>
  void erase_all_records() {
    erase_records<Record>([](std::uint32_t, const Record&) { return true; });
  }
  // Returns the record with `key`, after creating it if there is none.
  template <typename Record>
  Record& upsert_record(std::uint32_t key = 0) {
    const Record* const record = get_view().template find_record<Record>(key);
    return record != nullptr ? modify_record(record)
                             : append_record(Record{}, key);
  }

  template <typename Contents>
  void send_message(ObjectIndex receiver, Duration delay,
                    const Contents& message) {
    context_.emplace_event(receiver, delay) = Payload::encode(message);
  }
  // Writes each field in place. A copy of the whole would wait for the narrow
  // stores that have just built it.
  void send_message(ObjectIndex receiver, Duration delay,
                    const Message& message) {
    new (&context_.emplace_event(receiver, delay))
        Message{message.kind, message.flag,   message.high_exit_marks,
                message.link, message.number, message.part};
  }
  void send_over_link(const Link& link, Message message) {
    message.link = link.peer_link;
    send_message(link.peer, link.delay, message);
  }

  void fail_object(std::uint32_t code) { context_.fail_object(code); }

 protected:
  const PlantModel& get_model() const { return model_; }
  Context& get_context() const { return context_; }

 private:
  static constexpr Core kLinearLayout = {.output_count = 1, .input_count = 1};

  // Returns the offset of the record's contents.
  std::size_t append_record_bytes(RecordHeader header) {
    const std::size_t offset = context_.get_state_size();
    insert_state_bytes(context_, offset, sizeof(header) + header.size);
    context_.template modify_state<RecordHeader>(offset) = header;
    return offset + sizeof(header);
  }
  std::byte* get_data() const {
    return reinterpret_cast<std::byte*>(state_.get_data()) + kStateHeaderSize;
  }
  // Returns a Core with this object's link counts.
  const Core& get_layout() const {
    return kIsLinear ? kLinearLayout : get_view().get_core();
  }
  std::size_t get_ring_offset() const { return get_layout().get_ring_offset(); }
  const Slot& get_ring_slot(std::size_t index) const {
    return reinterpret_cast<const Slot*>(
        get_data() + get_ring_offset())[kHasOneSlot ? 0 : index];
  }
  Slot& modify_field(const Slot& slot) {
    context_.declare_modified(&slot, sizeof(Slot));
    return const_cast<Slot&>(slot);
  }

  const PlantModel& model_;
  Context& context_;
  const StateBuffer& state_;
};

// A step of any object in any state, with its current definition.
class Step : public BasicStep<Profile::kGeneral, EventContext> {
 public:
  Step(const PlantModel& model, EventContext& context)
      : BasicStep(model, context),
        object_(model.get_definition(), context.get_object(), get_view()) {}

  const ObjectDefinition& get_object() const {
    return object_.get_definition();
  }
  const SensorDefinition* find_sensor(SensorIndex sensor) const {
    return object_.find_sensor(sensor);
  }
  // Follows a removal. Invalidates the results of the two above.
  void reload_object();
  void replace_link_states(std::span<const OutputState> outputs,
                           std::span<const InputState> inputs);

  const Parameters& get_parameters() const {
    return get_current_parameters(get_object(), get_view());
  }
  bool is_tracked() const {
    return get_view().get_core().has_tracking_flag(kIsTracked);
  }
  bool is_running() const { return get_view().get_core().is_running(); }
  bool has_condition(unsigned mask) const {
    return get_view().get_core().has_condition(mask);
  }
  bool has_type(ObjectType type) const { return get_object().type == type; }
  bool is_station() const { return plant::is_station(get_object().type); }
  std::uint32_t get_capacity() const { return get_parameters().capacity; }
  Distribution get_process_time() const {
    return get_parameters().process_time;
  }
  std::span<const Link> get_input_links() const { return get_object().inputs; }
  std::span<const Link> get_output_links() const {
    return get_object().outputs;
  }

 private:
  CurrentObject object_;
};

// Not inline, so that a rare case adds little code.
Step& emplace_step(std::optional<Step>& step, const PlantModel& model,
                   EventContext& context);

// A Step or a SpecializedStep. A function with such a parameter is instantiated
// explicitly for Step, and for the others within the handler's translation
// unit; see plant/CMakeLists.txt.
template <typename Type>
concept AnyStep = std::convertible_to<Type&, const Step&>;

}  // namespace twinwarp::plant
