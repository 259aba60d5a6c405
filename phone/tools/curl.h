#pragma once
#include <layerfold/http.h>

/// HTTP by libcurl 7.85 or later, on Linux. It keeps its connections until the program ends.
lf_http curl_http();
