#include "http/access_control.h"

#include <gtest/gtest.h>

#include <set>

namespace twinwarp {
namespace {

int get_status(const std::optional<HttpResponse>& refusal) {
  return refusal ? refusal->status : 200;
}

// The only known token is "secret", and it has `role`.
int check_header(const std::string& header, Role role, Role required_role) {
  HttpRequest request{.headers = {{"authorization", header}}};
  const auto token = std::make_shared<const Token>(Token{.role = role});
  return get_status(
      check_token(request, required_role, [token](std::string_view secret) {
        return secret == "secret" ? token : nullptr;
      }));
}

int check_origin(HttpRequest::Fields headers) {
  return get_status(check_same_origin({.headers = std::move(headers)}));
}

TEST(AccessControlTest, GrantsExactlyTheDocumentedRoles) {
  using enum Role;
  const std::map<Role, std::set<Role>> granted_roles = {
      {kIngest, {kIngest, kAny}},
      {kRead, {kRead, kAny}},
      {kPlan, {kPlan, kRead, kAny}},
      {kAdmin, {kAdmin, kPlan, kRead, kIngest, kAny}}};
  for (const auto& [role, granted] : granted_roles) {
    for (const Role required : granted_roles.at(kAdmin)) {
      EXPECT_EQ(check_header("Bearer secret", role, required),
                granted.contains(required) ? 200 : 403);
    }
  }
}

TEST(AccessControlTest, RequiresAKnownTokenExceptOnPublicRoutes) {
  for (const char* header : {"", "secret", "Bearer ", "Basic secret"}) {
    EXPECT_EQ(check_header(header, Role::kAdmin, Role::kAny), 401) << header;
    EXPECT_EQ(check_header(header, Role::kAdmin, Role::kPublic), 200);
  }
  EXPECT_EQ(check_header("token secret", Role::kAdmin, Role::kAny), 200);
}

TEST(AccessControlTest, AcceptsOnlyItsOwnOrigin) {
  for (const std::string host : {"127.0.0.1:80", "localhost:80", "[::1]:80"}) {
    EXPECT_EQ(check_origin({{"host", host}}), 200);
    EXPECT_EQ(check_origin({{"host", host}, {"origin", "http://" + host}}),
              200);
    for (const char* origin : {"null", "http://localhost:81"}) {
      EXPECT_EQ(check_origin({{"host", host}, {"origin", origin}}), 403);
    }
  }
}

TEST(AccessControlTest, RefusesHostNamesThatDnsControls) {
  for (const std::string host : {"site.test", "127.0.0.1.site.test"}) {
    EXPECT_EQ(check_origin({{"host", host}, {"origin", "http://" + host}}),
              403);
  }
}

}  // namespace
}  // namespace twinwarp
