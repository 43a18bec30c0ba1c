#include "http/router.h"

#include <gmock/gmock.h>

namespace twinwarp {
namespace {

Router create_router() {
  Router router;
  router.add_route({.method = "GET", .pattern = "/objects/{name}"});
  router.add_route({.method = "GET", .pattern = "/objects/{name}/history"});
  router.add_route({.method = "DELETE", .pattern = "/objects/{name}"});
  return router;
}

// Returns "PATTERN PARAMETER", or "" if no route matches.
std::string describe_match(std::string path) {
  const Router router = create_router();
  HttpRequest request{.method = "GET", .path = std::move(path)};
  const Route* const route = router.find_route(request);
  return route == nullptr ? "" : route->pattern + ' ' + request.path_parameter;
}

TEST(RouterTest, PrefersTheMostSpecificPattern) {
  EXPECT_EQ(describe_match("/objects/a/history"), "/objects/{name}/history a");
  EXPECT_EQ(describe_match("/objects/history"), "/objects/{name} history");
}

TEST(RouterTest, DecodesTheParameterAfterMatching) {
  EXPECT_EQ(describe_match("/objects/a%2Fhistory"),
            "/objects/{name} a/history");
  EXPECT_EQ(describe_match("/objects/a+b%20c"), "/objects/{name} a+b c");
}

TEST(RouterTest, RequiresANonEmptyParameter) {
  EXPECT_EQ(describe_match("/objects/"), "");
}

TEST(RouterTest, ListsTheMethodsOfAPath) {
  EXPECT_THAT(create_router().get_allowed_methods("/objects/a"),
              testing::ElementsAre("GET", "DELETE"));
}

}  // namespace
}  // namespace twinwarp
