// A JSON file of the library's own, whose first line is the hash of the rest.
#pragma once
#include "json.h"

namespace layerfold {

void write_hashed(const std::string& path, const Json&);
/// Does nothing if there is no file. Damage is a failure with that `status`, which names `what`.
void read_hashed(const std::string& path, const std::string& what, lf_status status,
                 const std::function<void(const Json&)>& read);

}  // namespace layerfold
