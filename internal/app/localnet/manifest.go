package localnet

import (
	"encoding/json"
	"os"
	"path/filepath"

	"lanternpost.org/lanternpost/internal/base/durable"
	"lanternpost.org/lanternpost/proof"
)

const manifestName = "network.json"

// A Manifest tells scripts about a running network. Its paths are absolute.
type Manifest struct {
	Genesis    string        `json:"genesis"`
	Home       string        `json:"home"`
	Collection proof.Key     `json:"collection"`
	Gateway    string        `json:"gateway"`
	Nodes      []RunningNode `json:"nodes"`
}

// A RunningNode is a node as it was started. Running Argv starts it again.
type RunningNode struct {
	Role Role      `json:"role"`
	ID   proof.Key `json:"id"`
	PID  int       `json:"pid"`
	Dir  string    `json:"dir"`
	Argv []string  `json:"argv"`
}

// Publish writes network.json, which lists the nodes that have been started.
func (n *Network) Publish(gatewayURL string) (*Manifest, error) {
	m := &Manifest{Genesis: n.GenesisPath(), Home: n.Home(), Collection: n.Owner.Key(), Gateway: gatewayURL}
	for _, node := range n.Nodes {
		if node.Process != nil {
			m.Nodes = append(m.Nodes, RunningNode{node.Role, node.ID, node.Process.Pid, node.Dir, node.Argv})
		}
	}
	return m, writeJSON(n.ManifestPath(), m)
}

// ReadManifest reads the network.json in dir.
func ReadManifest(dir string) (*Manifest, error) {
	file, err := os.ReadFile(filepath.Join(dir, manifestName))
	if err != nil {
		return nil, err
	}
	m := new(Manifest)
	return m, json.Unmarshal(file, m)
}

func writeJSON(path string, v any) error {
	file, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(file, '\n'), 0o644)
}
