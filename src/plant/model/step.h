#pragma once

#include <concepts>
#include <cstdint>
#include <cstring>
#include <span>

#include "kernel/event_context.h"
#include "plant/model/current_object.h"
#include "plant/model/message.h"
#include "plant/model/plant_model.h"
#include "plant/model/random.h"
#include "plant/model/records.h"

namespace twinwarp::plant {

// One object during one event: its definition, its state and its means to send.
// Adding or erasing a record and appending a slot may move the state, which
// invalidates every reference into it.
class Step {
 public:
  // Whether the object may be tracked or have any condition.
  static constexpr bool kIsGeneral = true;
  // See Profile.
  static constexpr bool kHasSpecialRules = true;
  static constexpr bool kIsLinear = false;

  // Requires: the state holds at least the Core and the link states.
  Step(const PlantModel& model, EventContext& context)
      : model_(model),
        context_(context),
        object_(model.get_definition(), context.get_object(),
                StateView(context)) {
    open_core();
  }

  const PlantDefinition& get_plant() const { return model_.get_definition(); }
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

  ObjectIndex get_index() const { return context_.get_object(); }
  Time get_time() const { return context_.get_time(); }
  // The number of zero-delay events that led to this one.
  std::uint32_t get_depth() const { return context_.get_depth(); }
  bool is_live() const { return model_.get_mode() == Mode::kLive; }
  const Parameters& get_parameters() const {
    return get_current_parameters(get_object(), get_view());
  }

  // SpecializedStep hides these.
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
  std::size_t get_input_count() const {
    return get_view().get_core().input_count;
  }

  std::uint64_t draw_bits(Purpose purpose, std::uint64_t counter) const {
    return draw_random_bits(model_.get_seed(), get_index(), purpose, counter);
  }
  Duration draw_duration(const Distribution& distribution, Purpose purpose,
                         std::uint64_t counter) const {
    return distribution.kind == Distribution::Kind::kConstant
               ? distribution.mean
               : distribution.draw_sample(draw_bits(purpose, counter));
  }

  StateView get_view() const { return {data_, context_.get_state_size()}; }
  Core& get_core() { return *reinterpret_cast<Core*>(data_); }
  OutputState& get_output(std::size_t output) {
    return reinterpret_cast<OutputState*>(data_ + sizeof(Core))[output];
  }
  InputState& get_input(std::size_t input) {
    return reinterpret_cast<InputState*>(data_ +
                                         get_core().get_inputs_offset())[input];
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
    return get_view().get_slot(position);
  }
  Slot& modify_slot(std::uint32_t position) {
    return context_.modify_state<Slot>(get_core().get_slot_offset(position));
  }
  // Returns the new last slot, which the caller fills.
  Slot& append_slot() {
    if (get_core().part_count == get_core().slot_count) grow_ring();
    return context_.modify_field(get_slot(get_core().part_count++));
  }
  Slot remove_slot(std::uint32_t position) {
    const Slot removed = get_slot(position);
    for (; position > 0; --position) {
      modify_slot(position) = get_slot(position - 1);
    }
    std::memset(static_cast<void*>(&context_.modify_field(get_slot(0))), 0,
                sizeof(Slot));
    Core& core = get_core();
    --core.part_count;
    if (++core.first_slot == core.slot_count) core.first_slot = 0;
    return removed;
  }

  template <typename Record>
  Record& append_record(const Record& record, std::uint32_t key = 0) {
    static_assert(sizeof(Record) % 8 == 0);
    const Record copy = record;
    const std::size_t offset = context_.get_state_size();
    insert_bytes(offset, sizeof(RecordHeader) + sizeof(Record));
    context_.modify_state<RecordHeader>(offset) = {Record::kKind,
                                                   sizeof(Record), key};
    return context_.modify_state<Record>(offset + sizeof(RecordHeader)) = copy;
  }
  // `record` is a result of a search in get_view().
  template <typename Record>
  Record& modify_record(const Record* record) {
    return context_.modify_state<Record>(get_view().get_offset(record));
  }
  template <typename Record>
  void erase_record(const Record* record) {
    erase_bytes(get_view().get_offset(record) - sizeof(RecordHeader),
                sizeof(RecordHeader) + sizeof(Record));
  }
  // Erases the records for which is_match(key, record) holds.
  template <typename Record, typename Predicate>
  void erase_records(Predicate is_match) {
    while (const Record* const record =
               get_view().search_records<Record>(is_match)) {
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
    const Record* const record = get_view().find_record<Record>(key);
    return record != nullptr ? modify_record(record)
                             : append_record(Record{}, key);
  }

  template <typename Contents = Message>
  void send_message(ObjectIndex receiver, Duration delay,
                    const Contents& message) {
    context_.send_event(receiver, delay, Payload::encode(message));
  }
  void send_over_link(const Link& link, Message message) {
    message.link = link.peer_link;
    send_message(link.peer, link.delay, message);
  }

  void fail_object(std::uint32_t code) { context_.fail_object(code); }

 protected:
  // The caller must call declare_core_modified.
  Step(const PlantModel& model, EventContext& context, CurrentObject object)
      : model_(model),
        context_(context),
        object_(std::move(object)),
        data_(context.get_state_data()) {}

  EventContext& get_context() { return context_; }
  // Nearly every event writes the Core and a link state, so they are declared
  // as modified together.
  void declare_core_modified() {
    context_.declare_modified(data_, get_core().get_ring_offset());
  }

 private:
  void open_core() {
    data_ = context_.get_state_data();
    declare_core_modified();
  }
  void grow_ring();
  void insert_bytes(std::size_t offset, std::size_t size);
  void erase_bytes(std::size_t offset, std::size_t size);

  const PlantModel& model_;
  EventContext& context_;
  CurrentObject object_;
  std::byte* data_ = nullptr;
};

// A Step or a SpecializedStep. A function with such a parameter is instantiated
// explicitly for Step, and for the others within the handler's translation
// unit; see plant/CMakeLists.txt.
template <typename Type>
concept AnyStep = std::derived_from<Type, Step>;

}  // namespace twinwarp::plant
