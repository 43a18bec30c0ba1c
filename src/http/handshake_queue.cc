#include "http/handshake_queue.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <utility>

#include "http/limits.h"

namespace twinwarp {
namespace {

using boost::asio::ip::tcp;
using boost::system::error_code;

// One TLS record, and several times a ClientHello. The handshake reads the
// rest of a longer input.
constexpr std::size_t kMaxHandshakeInputBytes = 16 << 10;

}  // namespace

HandshakeQueue::HandshakeQueue(HandshakePacer& pacer,
                               std::size_t max_socket_count,
                               StartHandshake start_handshake)
    : pacer_(pacer),
      max_socket_count_(max_socket_count),
      start_handshake_(std::move(start_handshake)) {}

void HandshakeQueue::add_socket(tcp::socket socket) {
  error_code error;
  socket.non_blocking(true, error);
  if (error) return;
  if (is_full()) entries_.pop_back();
  const auto entry = entries_.emplace(entries_.begin(), std::move(socket));
  entry->timer.expires_after(std::chrono::nanoseconds(kTransferTimeout));
  entry->timer.async_wait(entry->lifetime.guard_callback(
      [this, entry](const error_code& /*error*/) { entries_.erase(entry); }));
  await_input(entry);
}

void HandshakeQueue::await_input(EntryIterator entry) {
  entry->socket.async_wait(
      tcp::socket::wait_read,
      entry->lifetime.guard_callback([this, entry](const error_code&) {
        if (!read_input(entry)) return;
        if (entry->input.size() < kMaxHandshakeInputBytes) await_input(entry);
        request_step();
      }));
}

bool HandshakeQueue::read_input(EntryIterator entry) {
  std::array<char, kMaxHandshakeInputBytes> buffer;
  error_code error;
  while (!error && entry->input.size() < buffer.size()) {
    const std::size_t size = entry->socket.read_some(
        boost::asio::buffer(buffer, buffer.size() - entry->input.size()),
        error);
    entry->input.append(buffer.data(), size);
  }
  if (!error || error == boost::asio::error::would_block) return true;
  entries_.erase(entry);
  return false;
}

void HandshakeQueue::request_step() {
  if (std::exchange(is_step_requested_, true)) return;
  pacer_.post_first_step(
      lifetime_.guard_callback([this] { start_newest_handshake(); }));
}

void HandshakeQueue::start_newest_handshake() {
  is_step_requested_ = false;
  const auto entry = std::ranges::find_if(
      entries_, [](const Entry& other) { return !other.input.empty(); });
  if (entry == entries_.end()) return;
  request_step();
  if (!read_input(entry)) return;
  error_code ignored;
  entry->socket.cancel(ignored);
  start_handshake_(std::move(entry->socket), entry->input);
  entries_.erase(entry);
}

}  // namespace twinwarp
