// Boost.URL is compiled in this one translation unit.
#include <boost/url/src.hpp>
