// Downloads files that verify themselves, straight into the folder.
#pragma once
#include "asking.h"
#include "folder.h"

namespace layerfold {

/// `file.size_bytes` is the most that it may have. With `may_fall_back`, a slow CDN is left for a server.
void fetch(Aggregators&, Folder&, FileSource&, const FileRef& file, bool may_fall_back = false);
/// Reads a bundle for as long as all goes well. `fetch` checks each part, and gets whatever is missing.
void begin_all(Aggregators&, Folder&, FileSource&, const std::string& bundle,
               const std::vector<FileRef>& parts);

}  // namespace layerfold
