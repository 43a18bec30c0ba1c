#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstddef>
#include <functional>
#include <list>
#include <string>
#include <string_view>
#include <utility>

#include "base/lifetime.h"
#include "http/handshake_pacer.h"

namespace twinwarp {

// The accepted sockets whose TLS handshake has not begun. They have no TLS
// state, and one that its client closes leaves the queue at once. The newest
// begins first: under overload, the clients of the oldest are about to leave.
class HandshakeQueue {
 public:
  // Runs as a step of the pacer. `input` is what the client has sent so far.
  using StartHandshake =
      std::function<void(boost::asio::ip::tcp::socket, std::string_view input)>;

  HandshakeQueue(HandshakePacer& pacer, std::size_t max_socket_count,
                 StartHandshake start_handshake);

  // If the queue is full, this closes its oldest socket.
  void add_socket(boost::asio::ip::tcp::socket socket);

  std::size_t get_socket_count() const { return entries_.size(); }
  bool is_full() const { return entries_.size() == max_socket_count_; }

 private:
  struct Entry {
    explicit Entry(boost::asio::ip::tcp::socket accepted_socket)
        : socket(std::move(accepted_socket)), timer(socket.get_executor()) {}

    boost::asio::ip::tcp::socket socket;
    boost::asio::steady_timer timer;
    std::string input;
    Lifetime lifetime;
  };
  using EntryIterator = std::list<Entry>::iterator;

  void await_input(EntryIterator entry);
  // Returns false, and erases `entry`, if its client has closed the socket.
  bool read_input(EntryIterator entry);
  void request_step();
  void start_newest_handshake();

  HandshakePacer& pacer_;
  const std::size_t max_socket_count_;
  const StartHandshake start_handshake_;
  // Newest first.
  std::list<Entry> entries_;
  bool is_step_requested_ = false;
  const Lifetime lifetime_;
};

}  // namespace twinwarp
