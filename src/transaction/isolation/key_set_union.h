#pragma once

#include <map>
#include <string>
#include <string_view>

namespace tallydb {

class KeySet;

// The union of a changing collection of key sets. A test is logarithmic in their number.
class KeySetUnion {
 public:
  void Add(const KeySet& set) { Update(set, 1); }
  // Requires that an equal set was added.
  void Remove(const KeySet& set) { Update(set, -1); }
  bool Intersects(const KeySet& set) const;

 private:
  // The number of ranges that cover each key.
  class Coverage {
   public:
    void Update(const std::string& begin, const std::string& end, int change);
    bool Intersects(std::string_view begin, std::string_view end) const;

   private:
    using Counts = std::map<std::string, int, std::less<>>;

    int GetCountBefore(Counts::const_iterator boundary) const {
      return boundary == counts_.begin() ? 0 : std::prev(boundary)->second;
    }

    Counts counts_;  // Each applies up to the next key, and differs from the previous one.
  };

  void Update(const KeySet& set, int change);

  // Separate, so that adding a wide range does not visit every single key in it.
  Coverage keys_;
  Coverage ranges_;
};

}  // namespace tallydb
