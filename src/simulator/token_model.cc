#include <algorithm>
#include <cstring>
#include <memory>
#include <numeric>

#include "simulator/test_model.h"

namespace twinwarp::simulator {
namespace {

// All delays are multiples of this, so that many events have equal times.
constexpr Duration kDelayUnit = 10 * kMillisecond;
constexpr std::uint32_t kInitialTokenCount = 2;
constexpr std::uint32_t kMaxHopCount = 3;
constexpr SensorIndex kSensorsPerObject = 2;
constexpr ModelVersion kLastVersion = 4;

struct Message {
  enum class Type : std::uint32_t { kTimer, kToken };
  Type type;
  // How many more times the token is forwarded on arrival.
  std::uint32_t hop_count;
  std::uint64_t label;
  std::uint64_t version;
};

// Followed by one label for each token, so the state size varies.
struct State {
  std::uint64_t version;
  // Depends on every event and on their order.
  std::uint64_t event_hash;
  // Select the receiver and the label of a token. They change rarely, so a
  // re-execution may send the same event, another payload, or another event.
  std::uint64_t route;
  std::uint64_t label;
};

std::uint64_t mix_bits(std::uint64_t left, std::uint64_t right) {
  const std::uint64_t product = (left ^ right) * 0x9e3779b97f4a7c15U + 1;
  return product ^ (product >> 29U);
}

std::size_t count_tokens(std::size_t state_size) {
  return (state_size - sizeof(State)) / sizeof(std::uint64_t);
}

bool reports_state(SensorIndex sensor) { return sensor % 2 == 0; }

class TokenModel : public Model {
 public:
  // Each revision adds an object with its sensors, and removes a sensor.
  TokenModel(ObjectIndex first_object_count, ModelVersion version,
             std::uint32_t revision = 0)
      : object_count_(first_object_count + revision),
        version_(version + revision),
        revision_(revision) {}

  ObjectIndex get_object_count() const override { return object_count_; }

  ObjectIndex get_reading_receiver(SensorIndex sensor) const override {
    const ObjectIndex first_object_count = object_count_ - revision_;
    return sensor < first_object_count * kSensorsPerObject
               ? sensor % first_object_count
               : sensor / kSensorsPerObject;
  }

  bool has_sensor(SensorIndex sensor) const override {
    return sensor >= revision_ && sensor < object_count_ * kSensorsPerObject;
  }

  bool is_state_sensor(SensorIndex sensor) const override {
    return reports_state(sensor);
  }

  void initialize_object(EventContext& context) const override {
    context.resize_state(sizeof(State) +
                         kInitialTokenCount * sizeof(std::uint64_t));
    context.modify_state<State>() = {.version = version_,
                                     .route = context.get_object()};
    start_timer(context);
  }

  void handle_event(const Event& event, EventContext& context) const override {
    TWINWARP_CHECK(context.read_state<State>().version == version_);
    if (event.is_reading()) {
      handle_reading(convert_to_reading(event), context);
      return;
    }
    const auto message = event.payload.decode<Message>();
    TWINWARP_CHECK(message.version == version_);
    update_hash(message.label + event.sender, context);
    if (message.type == Message::Type::kTimer) {
      start_timer(context);
      send_token(kMaxHopCount, context);
      return;
    }
    const std::size_t state_size = context.get_state_size();
    context.resize_state(state_size + sizeof(std::uint64_t));
    context.modify_state<std::uint64_t>(state_size) = message.label;
    if (message.hop_count > 0) send_token(message.hop_count - 1, context);
  }

 private:
  static std::uint64_t draw_bits(const EventContext& context) {
    const auto& state = context.read_state<State>();
    return mix_bits(mix_bits(state.route + state.version, context.get_object()),
                    static_cast<std::uint64_t>(context.get_time()));
  }

  static void update_hash(std::uint64_t input, EventContext& context) {
    auto& state = context.modify_state<State>();
    state.event_hash = mix_bits(
        state.event_hash + static_cast<std::uint64_t>(context.get_time()),
        input);
  }

  void start_timer(EventContext& context) const {
    context.send_event(
        context.get_object(),
        kDelayUnit * static_cast<Duration>(20 + draw_bits(context) % 100),
        Payload::encode(
            Message{.type = Message::Type::kTimer, .version = version_}));
  }

  void handle_reading(const Reading& reading, EventContext& context) const {
    TWINWARP_CHECK(has_sensor(reading.sensor));
    if (reading.value.get_type() != Value::Type::kNumber) return;
    const std::uint64_t bits = hash_reading(reading);
    update_hash(bits, context);
    switch (bits % 4) {
      case 0:
        context.modify_state<State>().route = bits;
        break;
      case 1:
        context.modify_state<State>().label = bits;
        break;
      case 2:
        send_token(1, context);
        break;
      default:
        break;
    }
  }

  void send_token(std::uint32_t hop_count, EventContext& context) const {
    if (count_tokens(context.get_state_size()) == 0) return;
    context.resize_state(context.get_state_size() - sizeof(std::uint64_t));
    const std::uint64_t bits = mix_bits(draw_bits(context), hop_count);
    const auto delay_units = static_cast<Duration>((bits >> 32U) % 40) - 20;
    context.send_event(
        static_cast<ObjectIndex>(bits % object_count_),
        kDelayUnit * std::max<Duration>(delay_units, 0),
        Payload::encode(Message{.type = Message::Type::kToken,
                                .hop_count = hop_count,
                                .label = context.read_state<State>().label,
                                .version = version_}));
  }

  ObjectIndex object_count_;
  ModelVersion version_;
  std::uint32_t revision_;
};

// The result depends on the switch time, so replicas that disagree on it
// differ.
void migrate_tokens(ModelVersion from, Snapshot& snapshot) {
  for (ObjectState& object : snapshot.objects) {
    State state;
    std::memcpy(&state, &object.bytes[kStateHeaderSize], sizeof(state));
    TWINWARP_CHECK(state.version++ == from);
    state.event_hash = mix_bits(state.event_hash, snapshot.time);
    std::memcpy(&object.bytes[kStateHeaderSize], &state, sizeof(state));
  }
  for (Event& event : snapshot.pending_events) {
    auto message = event.payload.decode<Message>();
    TWINWARP_CHECK(message.version++ == from);
    event.payload = Payload::encode(message);
  }
}

void migrate_revision(ModelVersion from, const PartitionedModel& previous,
                      Snapshot& snapshot) {
  const ObjectIndex added = previous.object_lps.size();
  // The first object of each LP has the LP's index.
  if (std::ranges::count(snapshot.objects, added % previous.lp_count,
                         &ObjectState::object) != 0) {
    const State state{.version = from};
    std::string bytes(kStateHeaderSize + sizeof(state) +
                          kInitialTokenCount * sizeof(std::uint64_t),
                      0);
    std::memcpy(&bytes[kStateHeaderSize], &state, sizeof(state));
    snapshot.objects.push_back({added, std::move(bytes)});
  }
  migrate_tokens(from, snapshot);
}

Value draw_value(SensorIndex sensor, Random& random) {
  switch (random.draw_index(12)) {
    case 0:
      return Value::from_boolean(random.draw_one_in(2));
    case 1:
      if (reports_state(sensor)) return Value::from_number(0);
      return Value::from_string(
          std::string(random.draw_index(Value::kMaxStringSize + 1), 'x'));
    case 2:
      return Value::from_bad_quality();
    default:
      return Value::from_number(
          static_cast<double>(random.draw_uniform(-100'000, 100'000)) / 7);
  }
}

std::int64_t compute_token_balance(const Snapshot& snapshot) {
  std::int64_t balance = std::count_if(
      snapshot.pending_events.begin(), snapshot.pending_events.end(),
      [](const Event& event) {
        return event.payload.decode<Message>().type == Message::Type::kToken;
      });
  for (const ObjectState& state : snapshot.objects) {
    balance += static_cast<std::int64_t>(
                   count_tokens(get_model_bytes(state.bytes).size())) -
               kInitialTokenCount;
  }
  return balance;
}

}  // namespace

TestModel create_token_model(LpIndex lp_count, Random& random,
                             bool has_revisions) {
  const ObjectIndex object_count = lp_count + random.draw_index(lp_count + 4);
  PartitionedModel partitioned{
      .model = std::make_shared<TokenModel>(object_count, 1),
      .lp_count = lp_count,
      .migrate_to_next_version = migrate_tokens};
  for (ObjectIndex object = 0; object < object_count; ++object) {
    partitioned.object_lps.push_back(object % lp_count);
  }
  std::vector<PartitionedModel> upgrades;
  std::vector<PartitionedModel> revisions;
  PartitionedModel next = partitioned;
  for (ModelVersion from = 1; from < kLastVersion; ++from) {
    if (has_revisions) {
      next.model = std::make_shared<TokenModel>(object_count, 1, from);
      next.object_lps.push_back(next.object_lps.size() % lp_count);
      next.migrate_from_revision = std::bind_front(migrate_revision, from);
      revisions.push_back(next);
    } else {
      next.model = std::make_shared<TokenModel>(object_count, ++next.version);
      upgrades.push_back(next);
    }
  }
  std::vector<SensorIndex> sensors(next.object_lps.size() * kSensorsPerObject);
  std::iota(sensors.begin(), sensors.end(), 0);
  return {.name = "token",
          .partitioned = std::move(partitioned),
          .upgrades = std::move(upgrades),
          .revisions = std::move(revisions),
          .sensors = std::move(sensors),
          .draw_value = draw_value,
          .compute_part_balance = compute_token_balance};
}

}  // namespace twinwarp::simulator
